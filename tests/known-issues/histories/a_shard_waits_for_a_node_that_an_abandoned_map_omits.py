#!/usr/bin/python3
"""After a restore, a shard moves from the first node to the third. Both then come back with folders from before the restore, whose map wins.
The second node's replica waits for the third, which that map gives no replica. The shard gets no leader, and is not rebuilt."""
from harness import copy_folder, replace_folder, run, wait_for


def check(c):
    first, _, third = c.nodes
    everyone = c.stores + c.nodes
    c.create_indexed_table(replicas=1)
    c.wait_green()
    with c.stopped(*everyone):
        for process in everyone:
            copy_folder(process["dir"], process["dir"] + "-backup")
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    c.wait_green()
    with c.stopped(*everyone):
        for process in everyone:
            copy_folder(process["dir"], process["dir"] + "-abandoned")
            replace_folder(process, process["dir"] + "-backup")
    c.execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
    c.wait_green()
    c.cli("drain", first["name"]).check_returncode()
    c.cli("drain", first["name"], "--undo").check_returncode()
    wait_for("three voters", lambda: c.cli("status").stdout.count("follower of the map") == 2)
    c.execute("INSERT INTO t VALUES (3) ON CONFLICT DO NOTHING")
    c.wait_green()

    with c.stopped(*everyone):
        for node in first, third:
            replace_folder(node, node["dir"] + "-abandoned")
    try:
        c.wait_green(60)
    except TimeoutError:
        raise AssertionError("every member is up, and health is not green after 60 s") from None


run(check, "--nodes", "3", "--stores", "1")
