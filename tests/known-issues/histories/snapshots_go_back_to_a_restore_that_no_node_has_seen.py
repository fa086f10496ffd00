#!/usr/bin/python3
"""The store is restored twice from one backup, and the node is down during the first time. It sees a commit after the second.
The store is then rolled back to a snapshot from between the two, which the node takes for a third restore."""
import time

from harness import copy_folder, replace_folder, run, take_snapshot


def check(c):
    [store], [node] = c.stores, c.nodes
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    c.wait_green()
    with c.stopped(node):
        with c.stopped(store):
            copy_folder(store["dir"], c.dir / "backup")
            replace_folder(store, c.dir / "backup", copy_folder)
        c.execute("CREATE TABLE IF NOT EXISTS other (id bigint PRIMARY KEY)")
        with c.stopped(store):
            take_snapshot(store["dir"], c.dir / "snapshot")
            replace_folder(store, c.dir / "backup", copy_folder)
    c.wait_green()
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    time.sleep(3)  # The node saves its bookmark.

    with c.stopped(store):
        replace_folder(store, c.dir / "snapshot")
    c.expect_row_or_report()


run(check, "--nodes", "1", "--stores", "1")
