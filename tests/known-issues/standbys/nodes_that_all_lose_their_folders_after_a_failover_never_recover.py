"""After a failover, every node's folder is lost, and the nodes are started as before. They never join the new primary.
CONTROL=1 leaves the failover out. REJOIN=1 has the old primary running as a standby."""
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from harness import wait_for
from standbys_support import CONTROL, create_table, promote, query, run_with_standbys, shut_down, start, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    shut_down(c, standby)  # The manual gives every server the same name.
    standby["command"] = [{"store-2": "store-1"}.get(word, word).replace("store-2=", "store-1=") for word in standby["command"]]
    shutil.rmtree(standby["dir"])
    start(c, standby)
    create_table(c, primary)
    time.sleep(4)
    wait_until_ready(c, standby)
    if not CONTROL:
        shut_down(c, primary)
        promote(c, standby)
        query(c, standby, "UPDATE t SET n = 1")
        if os.environ.get("REJOIN"):
            Path(primary["dir"], "data/standby.signal").touch()
            primary["command"] += ["--standby-of", standby["sql"]]
            start(c, primary)
            wait_until_ready(c, primary)
        primary = standby
    c.wait_green()
    with c.stopped(*c.nodes):
        for node in c.nodes:
            shutil.rmtree(node["dir"])
    def answers(seconds):
        with suppress(TimeoutError):
            return wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=1s")[0] == 200, seconds)
    if not answers(45):
        problems = [it["message"] for it in status(c)["problems"]]
        raise AssertionError(f"no search is answered after 45 s: {problems}")


run_with_standbys(check, 1)
