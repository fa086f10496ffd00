"""A promoted standby that the map has never enrolled acknowledges indexed commits, with nobody's word that it is the only primary.

The standby is cloned while the nodes are down, and is promoted. If it refuses writes, `start_over` is called, without `snapdex.only_primary`.
Expected: both fail, since the old primary is the database until the map replaces it.
Got: the insert is acknowledged. When the nodes return, the old primary commits too, and fresh searches omit the insert.
CONTROL=1 keeps the standby that was enrolled.
"""
import shutil

from harness import wait_for
from known_support import CONTROL, commits, fresh_count
from leads_support import data
from standbys_support import catch_up, crash, create_table, promote, run_with_standbys, start, wait_until_ready

INSERT = "INSERT INTO t VALUES (1000, 0)"


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    with c.stopped(*c.nodes):
        if not CONTROL:
            crash(c, new)
            shutil.rmtree(data(new))
            start(c, new)
        catch_up(c, old, new)
        promote(c, new)
        how = (commits(c, new, INSERT) and "unasked") or (
            commits(c, new, "SELECT snapdex.start_over()") and commits(c, new, INSERT) and "after start_over")
    count = wait_for("a search", lambda: fresh_count(c))
    assert not how or count == 101, f"the promoted standby acknowledged row 101 {how}, and a fresh search counts {count}"


run_with_standbys(check, 1)
