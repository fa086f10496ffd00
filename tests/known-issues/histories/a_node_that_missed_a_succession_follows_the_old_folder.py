#!/usr/bin/python3
"""While the node is down, the only store goes on in a copy of its folder. The old folder is then started at another address, and the node follows it."""
import os
import shutil

from harness import run, wait_for


def commit(c, text):
    def once():
        with c.connect() as db:
            return db.execute(text)
    wait_for(text, once)


def check(c):
    c.wait_green()
    [store], [node] = c.stores, c.nodes
    c.kill(node)
    c.kill(store)
    os.rename(store["dir"], f"{store['dir']}.old")
    shutil.copytree(f"{store['dir']}.old", store["dir"])
    c.start(store)
    commit(c, "CREATE TABLE IF NOT EXISTS t (id bigint PRIMARY KEY)")

    c.kill(store)
    os.rename(store["dir"], f"{store['dir']}.new")
    os.rename(f"{store['dir']}.old", store["dir"])
    store["command"] = [word.replace("store-1=127.0.0.1:9650", "store-1=127.0.0.1:9690") for word in store["command"]]
    c.start(store)
    c.start(node)
    try:
        c.wait_green(30)
    except TimeoutError:
        return
    raise AssertionError("the node has followed a folder that lacks a commit, and health is green")


run(check, "--stores", "1", "--nodes", "1")
