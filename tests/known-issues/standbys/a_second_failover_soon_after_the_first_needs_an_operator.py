"""A second promotion soon after the first is not followed, although that standby has every commit.

1. A primary has two enrolled standbys. Each streams from whichever server is the primary.
2. The primary crashes, and the first standby is promoted. A search is answered. Nobody writes.
3. It crashes at once, and the second standby is promoted.

Expected: within 40 s it takes indexed writes and searches count its rows, with no operator.
Got: searches and indexed writes are refused, and the status asks for `snapdex adopt`, since the first failover ended this standby's enrolment.
CONTROL=1 waits, before the second crash, until the status lists the second standby again.
"""
from harness import wait_for
from known_support import CONTROL, commits, eventually, fresh_count
from standbys_support import catch_up, crash, create_table, promote, run_with_standbys, status, wait_until_ready


def check(c):
    primary, first, second = c.stores
    create_table(c, primary)
    wait_until_ready(c, first, second)
    catch_up(c, primary, second)
    crash(c, primary)
    promote(c, first)
    wait_for("a search", lambda: fresh_count(c) == 100)
    if CONTROL:
        wait_until_ready(c, second)
    crash(c, first)
    promote(c, second)
    is_followed = eventually(lambda: commits(c, second, "DELETE FROM t WHERE id <= 50") and fresh_count(c) == 50, 40)
    assert is_followed, (f"40 s after the second promotion, a search gives {fresh_count(c)}, "
                         f"the server commits: {commits(c, second, 'DELETE FROM t WHERE id = 99')}, and the status says {status(c)['problems']}")


run_with_standbys(check, 2)
