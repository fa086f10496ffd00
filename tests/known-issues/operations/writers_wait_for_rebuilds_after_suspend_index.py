"""After `suspend_index` with a node out of PostgreSQL's reach, automatic rebuilds hold the writers up again and again.

1. An index has six shards and no replicas, on three nodes. PostgreSQL is cut off from one of them, which the other nodes still reach.
2. A write times out, so the owner calls `snapdex.suspend_index`.
3. A client writes for 40 s.

Expected: each write succeeds within 3 s.
Got: several wait over 5 s, and the index stays stale.
CONTROL=1 heals the cut before the call.
"""
import time

from harness import run, wait_for
from known_support import CONTROL, commits, create_index, drop_packets, heal


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 100) g")
    create_index(db, "t", {"settings": {"number_of_shards": 6, "number_of_replicas": 0}})
    c.wait_green()
    node = next(it for it in c.http("GET", "/_status")[1]["nodes"] if not it["group"]["leading"])
    drop_packets(f"meta skuid nobody tcp dport {node['address'].split(':')[1]}")
    commits(c, c.stores[0], "UPDATE t SET n = n + 1")
    if CONTROL:
        heal()
        wait_for("a commit", lambda: commits(c, c.stores[0], "UPDATE t SET n = n + 1"))
    db.execute("SELECT snapdex.suspend_index('t')")
    end, delays = time.monotonic() + 40, []
    while (began := time.monotonic()) < end:
        is_committed = commits(c, c.stores[0], "RESET snapdex.timeout; UPDATE t SET n = n + 1")
        if not is_committed or time.monotonic() - began > 3:
            delays.append((round(time.monotonic() - began, 1), is_committed))
        time.sleep(.05)
    assert not delays, f"writes that waited, as (seconds, whether it then committed): {delays}"


run(check, "--postgres")
