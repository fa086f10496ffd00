"""With one node, one old disk makes fresh searches follow a server that `adopt` had replaced.

1. A snapshot of the node's disk is taken while the node is stopped.
2. PostgreSQL moves to another address, as the manual says: stop, copy, start, `snapdex adopt`. Updating the node's `--stores` is left for later, as it allows.
3. The moved server deletes 40 rows of 100.
4. The node returns with its old folder, and the old server starts too, as after a reboot of a machine that they share.
   The moved server is down by then, and the old one has never heard of it.

Expected: searches count 60 rows or are refused, since one old disk is within the fault model.
Got: they count 100 under green health. The replaced server acknowledges indexed commits again.
CONTROL=1 restarts the node with its present folder.
"""
import time

from harness import replace_folder, run, take_node_snapshot, wait_for
from known_support import CONTROL, commits, copy_to_another_address, fresh_count, health
from standbys_support import address, create_table, shut_down, start


def check(c):
    [old], [node] = c.stores, c.nodes
    create_table(c, old)
    c.wait_green()
    with c.stopped(node):
        take_node_snapshot(node, c.dir / "old-disk")
    wait_for("a search", lambda: fresh_count(c) == 100)
    shut_down(c, old)
    new = copy_to_another_address(old)
    start(c, new)
    wait_for("adopt", lambda: c.cli("adopt", address(new)).returncode == 0)
    wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    wait_for("a search", lambda: fresh_count(c) == 60)
    shut_down(c, new)
    with c.stopped(node):
        start(c, old)
        if not CONTROL:
            replace_folder(node, c.dir / "old-disk")
    end = time.monotonic() + 25
    while time.monotonic() < end:
        count = fresh_count(c)
        assert count in (None, 60), (
            f"the adopted server has 60 rows, and a search counts {count}; the replaced server commits: {commits(c, old, 'INSERT INTO t VALUES (1000, 0)')}; "
            f"health is {health(c)}")
        time.sleep(.2)


run(check, "--postgres", "--nodes", "1")
