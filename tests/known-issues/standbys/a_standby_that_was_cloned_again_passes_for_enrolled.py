"""The status says that a standby which was cloned again can take over, before it has been enrolled.

A standby is lost, and the status says so. It is cloned again at the same address. As soon as the status says that it can take over,
the primary is killed and the standby is promoted. This is repeated, since it is a race.
Expected: such a promotion needs no operator and no rebuild.
Got: "this server was a standby that was not enrolled". Searches are refused until `adopt`, and every index must be rebuilt.
With CONTROL=1 the failover comes three seconds later.
"""
import shutil
import time

from harness import wait_for
from leads_support import data
from operations_support import first_count
from standbys_support import CONTROL, crash, create_table, promote, run_with_standbys, start, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    primary["command"] += ["--standby-of", standby["sql"]]  # For when it is started again.
    for attempt in range(1, 5):
        wait_until_ready(c, standby)
        time.sleep(2)
        crash(c, standby)
        shutil.rmtree(data(standby))
        wait_for("the status to miss it", lambda: [it["can_take_over"] for it in status(c)["replication"]["standbys"]] == [False])
        c.start(standby)
        wait_until_ready(c, standby)
        time.sleep(3 * CONTROL)
        crash(c, primary)
        promote(c, standby)
        count = first_count(c, "t", 30)
        warnings = [line for line in c.log(standby).splitlines() if "WARNING" in line]
        assert count == 100, f"30 s after failover {attempt} a search gets {str(count)[:3]}: {warnings[-2:]}"

        primary, standby = standby, primary
        shutil.rmtree(data(standby))
        start(c, standby)


run_with_standbys(check, 1)
