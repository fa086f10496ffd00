"""After a failover, two nodes that return with empty folders never rejoin the cluster.

The primary dies and its standby takes over. Later two of the three nodes lose their folders, and start again with their
usual commands. The third node and the new primary are intact, and run throughout.
Expected: the map is founded again and the third node refills the others, with no command.
Got: the two nodes reach "neither the database nor any other node", and searches and indexed writes fail for good.
With CONTROL=1 there is no failover.
"""
import shutil
import time

from harness import wait_for
from standbys_support import CONTROL, catch_up, crash, create_table, promote, query, run_with_standbys, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    catch_up(c, primary, standby)
    if not CONTROL:
        crash(c, primary)
        promote(c, standby)
        primary = standby
    query(c, primary, "INSERT INTO t VALUES (1000, 0)")
    c.wait_green()
    time.sleep(2)
    with c.stopped(*c.nodes[:2]):
        for node in c.nodes[:2]:
            shutil.rmtree(node["dir"])
    try:
        wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=2s")[0] == 200, 60)
    except TimeoutError:
        replies = [c.http("GET", "/t/_count?timeout=2s", node=node) for node in (0, 2)]
        raise AssertionError(f"after 60 s an empty node and the intact one answer {replies}") from None


run_with_standbys(check, 1)
