"""Before PostgreSQL first joins a new cluster, the status calls running nodes down, and suggests `remove` or `vouch`.

1. Three nodes start with empty folders, in the manual's order: before PostgreSQL.
2. After 10 s, each is asked for the status.

Expected: all three nodes are up, and the database is missing.
Got: nodes that run and answer are called down.
CONTROL=1 starts a new PostgreSQL too.
"""
import shutil
import time

from harness import run, wait_for
from known_support import CONTROL
from standbys_support import shut_down, start, status


def check(c):
    [server] = c.stores
    shut_down(c, server)
    shutil.rmtree(server["dir"])
    with c.stopped(*c.nodes):
        for node in c.nodes:
            shutil.rmtree(node["dir"])
    if CONTROL:
        start(c, server)
    time.sleep(10)
    for node in range(3):
        report = wait_for("the status", lambda node=node: status(c, node))
        down = [it["name"] for it in report["nodes"] if not it["up"]]
        assert not down, f"{down} run, but are called down: {[it['message'] for it in report['problems']]}"


run(check, "--postgres")
