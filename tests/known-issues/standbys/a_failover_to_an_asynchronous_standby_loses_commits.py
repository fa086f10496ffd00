"""A failover to an asynchronous standby loses acknowledged commits from the table and the index, as it does without Snapdex.

The standby stops streaming. The primary acknowledges an insert and crashes, and the standby is promoted.
Expected: the row is kept, or the successor takes no indexed write until somebody accepts the loss.
Got: it takes over by itself, without the row.
CONTROL=1 lets the standby catch up.
"""
from known_support import commits, eventually
from operations_support import first_count
from standbys_support import CONTROL, catch_up, crash, create_table, promote, query, run_with_standbys, stop_streaming, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    catch_up(c, old, new)
    if not CONTROL:
        stop_streaming(c, new)
    query(c, old, "INSERT INTO t VALUES (101, 0)")
    if CONTROL:
        catch_up(c, old, new)
    crash(c, old)
    promote(c, new)
    if eventually(lambda: commits(c, new, "UPDATE t SET n = 1"), 60):
        assert query(c, new, "SELECT 1 FROM t WHERE id = 101"), f"101 rows were acknowledged, and a search counts {first_count(c, 't')}"


run_with_standbys(check, 1, "--nodes", "1")
