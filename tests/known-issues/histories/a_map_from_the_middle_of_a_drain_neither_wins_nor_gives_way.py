#!/usr/bin/python3
"""After a restore, one node of three comes back with an abandoned folder from the middle of its drain, and another with an empty one.
The two hold the abandoned map, while the third and the store hold the live one. Neither side gives way, and the map gets no leader."""
import shutil
import time

from harness import copy_folder, replace_folder, run, wait_for


def is_leaving_the_map(c, node):
    moves = c.http("GET", "/_status", node=node)[1]["moves"]
    return any(move["index"] is None and move["stage"] == "retiring" for move in moves)


def check(c):
    drained, emptied, sound = c.nodes  # The first has the lowest id, so it is the one that refounds.
    everyone = c.stores + c.nodes
    c.create_indexed_table(replicas=1)
    c.wait_green()
    with c.stopped(*everyone):
        for process in everyone:
            copy_folder(process["dir"], process["dir"] + "-backup")
    c.wait_green()
    for _ in range(2):  # The abandoned map's membership gets a higher index than the live log will reach.
        c.cli("drain", drained["name"]).check_returncode()
        c.cli("drain", drained["name"], "--undo").check_returncode()
        wait_for("three voters", lambda: c.cli("status").stdout.count("follower of the map") == 2)
        c.wait_green()

    with c.stopped(sound):  # Without it, the drain cannot end.
        c.cli("drain", drained["name"], "--no-wait").check_returncode()
        wait_for("the drain to begin", lambda: is_leaving_the_map(c, node=0))
        time.sleep(1)  # The node saves its map.
        with c.stopped(*c.stores, drained, emptied):
            copy_folder(drained["dir"], c.dir / "abandoned")
            for process in everyone:
                replace_folder(process, process["dir"] + "-backup")
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    c.wait_green()

    with c.stopped(sound):
        with c.stopped(drained, emptied):
            replace_folder(drained, c.dir / "abandoned")
            shutil.rmtree(emptied["dir"])
        wait_for("the abandoned map to spread", lambda: is_leaving_the_map(c, node=1))
    try:
        c.wait_green(70)
    except TimeoutError:
        times = c.log(drained).count("begin a new log")
        raise AssertionError(f"health is not green after 70 s, and the map was refounded {times} times") from None


run(check, "--nodes", "3", "--stores", "1")
