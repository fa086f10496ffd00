"""With a node and a standby down, as when one zone is lost, restarting a second node stops searches and commits.

1. Three nodes follow a primary that has one enrolled standby.
2. The standby and one node die. Searches and commits go on.
3. Another node restarts, with its folder intact. The primary is up all along.

Expected: the two nodes go on after a few seconds.
Got: 45 s later, fresh searches and indexed commits still fail, and the status asks for `snapdex vouch`.
CONTROL=1 leaves the standby running.
"""
from harness import wait_for
from known_support import CONTROL, commits, eventually, fresh_count
from standbys_support import crash, create_table, run_with_standbys, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    c.wait_green()
    writes = lambda: commits(c, primary, "UPDATE t SET n = n + 1 WHERE id = 1")
    works = lambda: writes() and fresh_count(c) == 100
    if not CONTROL:
        crash(c, standby)
    c.kill(c.nodes[2])
    wait_for("two nodes to go on", works)
    wait_for("their promises", lambda: all(it["group"]["holds_promise"] for it in status(c)["nodes"] if it["up"]))
    with c.stopped(c.nodes[1]):
        pass
    assert eventually(works, 45), f"after 45 s a search gives {fresh_count(c)}, the primary commits: {writes()}, and the status says {status(c)['problems']}"


run_with_standbys(check, 1)
