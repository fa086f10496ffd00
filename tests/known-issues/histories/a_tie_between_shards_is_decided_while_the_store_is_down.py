#!/usr/bin/python3
"""Both nodes restart while the store is down, one with a folder from before a restore. The other has the lower id, so it gives up its sound replicas,
and the index is rebuilt."""
import time

from harness import copy_folder, replace_folder, run


def check(c):
    [store] = c.stores
    stale = c.nodes[1]
    everyone = c.stores + c.nodes
    c.create_indexed_table(replicas=1)
    c.wait_green()
    with c.stopped(*everyone):
        for process in everyone:
            copy_folder(process["dir"], c.dir / f"{process['name']}.backup")
    c.wait_green()
    with c.stopped(*everyone):
        copy_folder(stale["dir"], c.dir / "abandoned")
        for process in everyone:
            replace_folder(process, c.dir / f"{process['name']}.backup")
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    c.wait_green()

    with c.stopped(store):
        with c.stopped(*c.nodes):
            replace_folder(stale, c.dir / "abandoned")
        time.sleep(20)
    c.execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
    c.wait_green()
    assert "rebuilding the stale index" not in c.log(store), "the index was rebuilt, although one node had all of it"


run(check, "--nodes", "2", "--stores", "1")
