"""`snapdex adopt` without `--accept-loss` takes a server that lacks an acknowledged commit.

1. A standby is forgotten, catches up, and is promoted: it is a complete copy, to which the database is to move.
2. The old primary acknowledges one more INSERT, and is then killed. Five seconds later the operator runs `adopt` for the copy.
   KIND=live leaves the old primary running, and asks for the adoption straight after the INSERT.
Expected: `adopt` is refused, since the copy lacks a commit that the nodes have.
Got: it succeeds, the row is gone, and health turns green.
CONTROL=1 waits one second after the INSERT.
"""
import os
import time

from harness import wait_for
from standbys_support import CONTROL, address, catch_up, crash, create_table, promote, query, run_with_standbys, session, status, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    c.cli("forget", address(new)).check_returncode()
    time.sleep(2)
    catch_up(c, old, new)
    promote(c, new)
    time.sleep(3)
    session(c, old).execute("INSERT INTO t VALUES (101, 0)")
    time.sleep(CONTROL)
    if os.environ.get("KIND") != "live":
        crash(c, old)
        time.sleep(5)
    code, reply = c.http("POST", "/_database/adopt", {"address": address(new)})
    print(code, reply)
    if code != 200:
        if "accept-loss" not in str(reply):
            raise RuntimeError("it was refused for another reason")
        return
    c.wait_green(120)
    count = wait_for("an answer", lambda: c.http("GET", "/t/_count")[1].get("count"))
    print(status(c)["problems"], status(c)["replication"])
    assert query(c, new, "SELECT 1 FROM t WHERE id = 101"), f"adopt succeeded without --accept-loss; 101 rows were acknowledged, a search counts {count}, and health is green"


run_with_standbys(check, 1)
