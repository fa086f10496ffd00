#!/usr/bin/python3
"""The stores move one at a time, are backed up, and move back. The backups are then restored at the stores' present addresses.
Their own record says that they have left those, so they end, and wait for an operator."""
from harness import copy_folder, replace_folder, run


def check(c):
    c.create_indexed_table()
    c.move_stores()
    with c.stopped(*c.stores):
        for store in c.stores:
            copy_folder(store["dir"], store["dir"] + "-backup")
    for number, store in enumerate(c.stores):
        c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
        c.wait_green()
        with c.stopped(store):
            for other in c.stores:
                other["command"] = [word.replace(f":{9690 + number}", f":{9650 + number}") for word in other["command"]]
    c.wait_green()

    for store in c.stores:
        c.kill(store)
    for store in c.stores:
        replace_folder(store, store["dir"] + "-backup")
        c.start(store)
    try:
        c.execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
    except TimeoutError:
        running = sum(map(c.is_alive, c.stores))
        raise AssertionError(f"{running} of the restored stores run, and nothing has committed for 60 s") from None


run(check)
