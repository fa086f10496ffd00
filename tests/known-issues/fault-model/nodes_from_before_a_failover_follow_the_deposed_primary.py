"""If snapshots take every node's disk back to before a failover, searches follow the deposed primary, if that has not heard of it and its successor is down.

The old map names that server as a standby, but voters that hear from all their peers wait for no witness, unless their folders are seen to be copies.
Expected: searches count the new primary's 60 rows, or are refused. The manual says that no rule can notice this.
Got: they count 100, and the deposed server commits.
CONTROL=1 restarts the nodes with their present folders.
"""
import time

from harness import replace_folder, take_node_snapshot, wait_for
from known_support import CONTROL, commits, eventually, fresh_count, health
from standbys_support import (
    crash,
    create_table,
    promote,
    run_with_standbys,
    start,
    wait_until_ready,
)


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    time.sleep(1)
    with c.stopped(*c.nodes):
        for node in c.nodes:
            take_node_snapshot(node, f"{node['dir']}-old")
    c.wait_green()
    crash(c, old)
    promote(c, new)
    wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    crash(c, new)
    with c.stopped(*c.nodes):
        for node in [] if CONTROL else c.nodes:
            replace_folder(node, f"{node['dir']}-old")
        start(c, old)
    assert not eventually(lambda: fresh_count(c) == 100, 15), (
        f"the new primary has 60 rows, and a search counts 100; the deposed one commits: {commits(c, old, 'INSERT INTO t VALUES (1000, 0)')}; "
        f"health is {health(c)}")


run_with_standbys(check, 1)
