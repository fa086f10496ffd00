"""While the database is cut off from two voters of three, commits go on at a twentieth of their rate.

The database loses its link with one node, and then with a second. Both still reach the third. Each time, 256 clients update rows for 10 s.
Expected: about as many commits with two links cut as with one.
Got: 2,200 a second, against 45,000 on an idle machine.
CONTROL=1 leaves the second link alone. It needs pgbench.
"""
import re
import time

from core_support import IS_CONTROL, create_index, cut, mark_sockets
from harness import run
from operations_support import shell


def commits_per_second(c):
    time.sleep(5)
    return float(re.search(r"tps = (\S+)", shell(c, "pgbench -n -M prepared -c 256 -j 4 -T 10 -f update.sql").stdout)[1])


def check(c):
    [store] = c.stores
    mark_sockets(c, [*c.nodes[1:], store])
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)")
    c.execute("INSERT INTO t SELECT g, 0 FROM generate_series(1, 100000) g")
    create_index(c, "t", {"n": "long"})
    c.wait_green()
    (c.dir / "update.sql").write_text("\\set id random(1, 100000)\nUPDATE t SET n = n + 1 WHERE id = :id;\n")
    cut((store, c.nodes[2]))
    before = commits_per_second(c)
    if not IS_CONTROL:
        cut((store, c.nodes[1]))
    after = commits_per_second(c)
    assert after > before / 3, f"there were {before:.0f} commits a second with one link cut, and {after:.0f} with two"


run(check, "--stores", "1")
