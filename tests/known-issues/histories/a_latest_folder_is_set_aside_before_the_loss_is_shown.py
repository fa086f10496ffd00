#!/usr/bin/python3
"""Two stores are rolled back to snapshots while the node is down, and one then gets its latest folder back. The others outvote it.
The node shows the loss later, but `snapdex accept-loss` goes on without the commit, unless the files are first moved back from `abandoned/`."""
import time

from harness import replace_folder, run, take_snapshot, wait_for


def check(c):
    first, second, third = c.stores
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    c.wait_green()
    with c.stopped(*c.stores):
        for store in first, second:
            take_snapshot(store["dir"], c.dir / f"{store['name']}.snapshot")
    c.wait_green()
    c.kill(third)
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    time.sleep(3)  # The node saves its bookmark.

    with c.stopped(*c.nodes):
        with c.stopped(first, second):
            take_snapshot(first["dir"], c.dir / "latest")
            for store in first, second:
                replace_folder(store, c.dir / f"{store['name']}.snapshot")
        c.start(third)
        c.execute("SELECT id FROM t")
        time.sleep(3)  # Every store follows the new leader.
        with c.stopped(first):
            replace_folder(first, c.dir / "latest")
        time.sleep(10)
    wait_for("the loss to be accepted", lambda: c.cli("accept-loss").returncode == 0)
    assert c.execute("SELECT id FROM t"), "the commit is gone, although a store was given the folder that had it"


run(check, "--nodes", "1")
