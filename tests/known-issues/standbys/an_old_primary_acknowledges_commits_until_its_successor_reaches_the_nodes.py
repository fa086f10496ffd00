"""An old primary acknowledges indexed commits until its promoted standby reaches most voters. They are then lost.

The standby is cut off from every member, and is promoted. The old primary lives on, and takes an insert. The cut is healed.
Expected: the insert is refused, or the cluster keeps the row.
Got: the successor takes over, and neither its table nor the index has the row.
CONTROL=1 heals the cut, and lets the successor take over, before the insert.
"""
from harness import wait_for
from known_support import commits, drop_packets, heal
from operations_support import first_count
from standbys_support import CONTROL, catch_up, create_table, cut_off, promote, run_with_standbys, shut_down, start, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    catch_up(c, old, new)
    shut_down(c, new)
    drop_packets(*cut_off(new))
    start(c, new)
    promote(c, new)
    is_acknowledged = not CONTROL and commits(c, old, "INSERT INTO t VALUES (101, 0)")
    heal()
    wait_for("the successor to take a write", lambda: commits(c, new, "UPDATE t SET n = 1"), 120)
    is_acknowledged = is_acknowledged or commits(c, old, "INSERT INTO t VALUES (101, 0)")
    count = first_count(c, "t")
    assert not is_acknowledged or count != 100, "the old primary acknowledged row 101 after the promotion, and a search counts 100 rows"


run_with_standbys(check, 1, "--nodes", "1")
