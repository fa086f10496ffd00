"""After a node has been replaced and `snapdex.nodes` updated, the next power cut leaves the cluster down until somebody runs `adopt`.

1. `snapdex.nodes` names "some of the nodes": here node-1. That is drained and removed, and the setting is changed to the others.
2. Later everything stops, and PostgreSQL starts a moment before the nodes. Its own address and folder are as they were.

Expected: starting everything is enough, since a list of nodes only says where to look first.
Got: the server draws another cluster id. Searches and indexed writes are refused for good.
CONTROL=1 starts the nodes first.
"""
import time

from harness import run, wait_for
from known_support import CONTROL, commits, eventually, fresh_count
from standbys_support import configure, crash, create_table, shut_down, start, status


def check(c):
    [server] = c.stores
    configure(c, server, "snapdex.nodes", "node-1=127.0.0.1:9400")
    shut_down(c, server)
    start(c, server)
    create_table(c, server)
    c.cli("drain", "node-1").check_returncode()
    c.kill(c.nodes.pop(0))
    c.cli("remove", "node-1").check_returncode()
    configure(c, server, "snapdex.nodes", "node-2=127.0.0.1:9401,node-3=127.0.0.1:9402,node-4=127.0.0.1:9403")
    c.wait_green()

    crash(c, server)
    with c.stopped(*c.nodes):
        if not CONTROL:
            start(c, server)
            time.sleep(2)
    if CONTROL:
        wait_for("the nodes", lambda: all(c.http("GET", "/", node=node) for node in range(3)))
        start(c, server)
    assert eventually(lambda: fresh_count(c) == 100, 30), (
        f"searches are refused after 30 s; a write commits: {commits(c, server, 'DELETE FROM t')}; {status(c)['problems'][0]['message']}")


run(check, "--postgres", "--nodes", "4")
