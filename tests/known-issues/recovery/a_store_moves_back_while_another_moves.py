#!/usr/bin/python3
"""A store moves back to an earlier address with its folder, while another moves to a new machine with its own.
The first waits until the second has caught up, which it cannot do without the first. All three logs are intact, and nothing commits."""
from harness import copy_folder, replace_folder, run, wait_for

FIRST_PORT, SECOND_PORT = 9650, 9690


def readdress(c, old, new):
    for store in c.stores:
        store["command"] = [word.replace(f":{old}", f":{new}") for word in store["command"]]


def has_saved_its_move(store):
    with open(f"{store['dir']}/store-moves", "rb") as record:
        return f":{FIRST_PORT}\x01".encode() in record.read()


def check(c):
    returning, _, moving = c.stores
    c.create_indexed_table()
    c.wait_green()
    with c.stopped(returning):
        readdress(c, FIRST_PORT, SECOND_PORT)
    wait_for("the store to save its move", lambda: has_saved_its_move(returning))
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    c.wait_green()

    with c.stopped(moving, returning):
        readdress(c, SECOND_PORT, FIRST_PORT)
        readdress(c, FIRST_PORT + 2, SECOND_PORT + 2)
        copy_folder(moving["dir"], moving["dir"] + "-copy")
        replace_folder(moving, moving["dir"] + "-copy")
    try:
        c.execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
    except TimeoutError:
        running = sum(map(c.is_alive, c.stores))
        raise AssertionError(f"{running} stores run, and nothing has committed for 60 s") from None


run(check)
