"""A voter that was removed for an `adopt` returns beside one old disk, and the two follow the server that was replaced.

1. node-3 dies. PostgreSQL moves, so the operator removes that node as the manual says, and runs `adopt`.
2. The moved server deletes 40 rows of 100.
3. node-1 goes down, node-2 restarts with a disk from before the move, and node-3 and the old server return.
   The moved server is down by then, and the old one has never heard of it.

Expected: searches count 60 rows, or are refused. The manual counts the removed voter as a second old disk.
CONTROL=1 restarts node-2 with its present folder.
"""
from harness import replace_folder, run, take_node_snapshot, wait_for
from known_support import (
    CONTROL,
    commits,
    copy_to_another_address,
    eventually,
    fresh_count,
)
from standbys_support import address, create_table, shut_down, start


def check(c):
    [old], [first, second, third] = c.stores, c.nodes
    create_table(c, old)
    c.wait_green()
    with c.stopped(second):
        take_node_snapshot(second, c.dir / "old-disk")
    c.wait_green()
    c.kill(third)
    shut_down(c, old)
    new = copy_to_another_address(old)
    start(c, new)
    c.cli("remove", third["name"], "--no-wait").check_returncode()
    wait_for("adopt", lambda: c.cli("adopt", address(new)).returncode == 0)
    wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    c.kill(first)
    shut_down(c, new)
    with c.stopped(second):
        if not CONTROL:
            replace_folder(second, c.dir / "old-disk")
        c.start(third)
        start(c, old)
    assert not eventually(lambda: fresh_count(c, node=2) == 100, 20), (
        f"the adopted server has 60 rows, and a search counts 100; the replaced one commits: {commits(c, old, 'INSERT INTO t VALUES (1000, 0)')}")


run(check, "--postgres")
