"""The stores move one at a time. Their backups are started at the old addresses, the live stores are paused, and the only node comes back with a folder from before the moves.
No running process has any trace of the moves."""
import signal

from harness import copy_folder, replace_folder, run, wait_for


def check(c):
    [node] = c.nodes
    c.create_indexed_table()
    c.wait_green()
    with c.stopped(node):
        copy_folder(node["dir"], c.dir / "old")
    backups = c.back_up_stores()
    c.move_stores()
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

    with c.stopped(node):
        replace_folder(node, c.dir / "old")
        for backup in backups:
            c.start(backup)
        wait_for("the backups to have a leader", lambda: any("leading, as" in c.log(backup) for backup in backups))
        for store in c.stores:
            c.signal(store, signal.SIGSTOP)
    c.expect_no_count_but(1)


run(check, "--nodes", "1")
