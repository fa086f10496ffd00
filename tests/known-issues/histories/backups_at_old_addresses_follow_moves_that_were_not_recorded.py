#!/usr/bin/python3
"""The stores have moved one at a time under an earlier release, which kept no `store-moves`. Their backups are started at the old addresses
while the live stores are down. The node has its latest folder, and answers from the backups."""
from pathlib import Path

from harness import run, wait_for


def check(c):
    [node] = c.nodes
    c.create_indexed_table()
    backups = c.back_up_stores()
    c.move_stores()
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

    with c.stopped(node):
        for store in c.stores:
            c.kill(store)
        for process in c.nodes + c.stores + backups:
            Path(process["dir"], "store-moves").unlink()
        for backup in backups:
            c.start(backup)
        wait_for("the backups to have a leader", lambda: any("leading, as" in c.log(backup) for backup in backups))
    c.expect_no_count_but(1)


run(check, "--nodes", "1")
