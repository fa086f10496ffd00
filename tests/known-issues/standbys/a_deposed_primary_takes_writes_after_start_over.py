"""A primary that knows that it was deposed acknowledges indexed writes after `start_over`, without `snapdex.only_primary`.

Expected: a replaced server acknowledges no indexed commit. Got: it does, and no search ever has them.
CONTROL=1 leaves `start_over` out.
"""
import time

from harness import wait_for
from known_support import CONTROL, commits, eventually, fresh_count
from standbys_support import catch_up, create_table, promote, run_with_standbys, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    catch_up(c, old, new)
    promote(c, new)
    wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    time.sleep(4)
    if not CONTROL:
        commits(c, old, "SELECT snapdex.start_over()")
    is_taken = eventually(lambda: commits(c, old, "INSERT INTO t VALUES (1000, 0)"), 6)
    assert not is_taken, f"the deposed primary acknowledged an insert, and a fresh search still counts {fresh_count(c)}"


run_with_standbys(check, 1)
