"""A standby that is restarted while the primary is down has every index rebuilt at its promotion.

The primary writes a few segments of WAL, and is shut down cleanly. The standby, which has every commit and "could take over
without a rebuild", is restarted cleanly and promoted.
Expected: the index is kept, since none of the manual's three causes of a rebuild applies.
Got: the restart removed the WAL that the standby's checkpoint of the feed needs. It cannot search, and every index is rebuilt.
With CONTROL=1 the standby is not restarted.
"""
import time

from harness import wait_for
from standbys_support import CONTROL, create_table, promote, query, run_with_standbys, shut_down, start, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    time.sleep(22)  # The standby replays two of the relay's checkpoints.
    query(c, primary, "CREATE TABLE other AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
    wait_until_ready(c, standby)
    [before] = status(c)["indexes"]
    shut_down(c, primary)
    time.sleep(2)
    if not CONTROL:
        shut_down(c, standby)
        start(c, standby)
    promote(c, standby)
    wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=2s")[0] == 200)
    after = status(c)
    assert before["generation"] in [it["generation"] for it in after["indexes"]], f"the index was rebuilt: {after['replication']['last_failover']}"


run_with_standbys(check, 1)
