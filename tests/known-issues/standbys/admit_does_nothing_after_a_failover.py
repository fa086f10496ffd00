"""After a failover, all the nodes move to new addresses with their folders. `snapdex admit` says that each is admitted, but they never join.
CONTROL=1 leaves the failover out. REJOIN=1 has the old primary running as a standby."""
import os
import shutil
import time

from harness import wait_for
from standbys_support import CONTROL, crash, create_table, promote, query, run_with_standbys, shut_down, start, status, wait_until_ready


def check(c):
    primary, standby = running = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    if not CONTROL:
        crash(c, primary)
        promote(c, standby)
        query(c, standby, "UPDATE t SET n = 1")
        running = [standby]
        if os.environ.get("REJOIN"):
            shutil.rmtree(primary["dir"])
            primary["command"] += ["--standby-of", standby["sql"]]
            start(c, primary)
            wait_until_ready(c, primary)
            running = [standby, primary]
    c.wait_green()
    for server in running:
        shut_down(c, server)
    with c.stopped(*c.nodes):
        for process in c.nodes + c.stores:
            process["command"] = [word.replace(":940", ":942") for word in process["command"]]
    for server in running:
        start(c, server)
    time.sleep(4)
    admit = c.cli("admit").stdout
    try:
        wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=1s")[0] == 200, 25)
    except TimeoutError:
        raise AssertionError(f"admit says {admit!r}, and 25 s later the status says {[it['message'] for it in status(c)['problems']]}")


run_with_standbys(check, 1)
