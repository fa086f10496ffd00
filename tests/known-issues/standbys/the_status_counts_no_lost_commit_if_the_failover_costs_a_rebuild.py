"""If a failover makes an index be rebuilt, the status does not count the commits that were lost.

1. The standby stops streaming. The primary rebuilds the index, and then acknowledges 20 inserts, which a search sees.
2. The primary crashes, and the standby is promoted.

Expected: `replication.last_failover` counts at least those 20 commits.
Got: it counts none.
CONTROL=1 leaves the rebuild out.
"""
from harness import wait_for
from known_support import CONTROL, eventually, fresh_count
from standbys_support import catch_up, crash, create_table, promote, query, run_with_standbys, status, stop_streaming, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    catch_up(c, old, new)
    stop_streaming(c, new)
    if not CONTROL:
        query(c, old, "SELECT snapdex.rebuild_index('t')")
    for key in range(101, 121):
        query(c, old, f"INSERT INTO t VALUES ({key}, 0)")
    wait_for("a search", lambda: all(fresh_count(c, node) == 120 for node in range(3)))
    crash(c, old)
    promote(c, new)
    wait_for("the failover", lambda: fresh_count(c) == 100)
    report = lambda: status(c)["replication"]["last_failover"] or {}
    assert eventually(lambda: report().get("lost_commits", 0) + report().get("transactions_in_doubt", 0) >= 20, 20), f"20 commits were lost, and the status says {report()}"


run_with_standbys(check, 1)
