#!/usr/bin/python3
"""The only store's folder is taken to another machine, with another address, while its nodes run on. It cannot be told from a copy, so they do not follow it."""
import os
import shutil

from harness import run


def check(c):
    c.wait_green()
    [store] = c.stores
    c.kill(store)
    os.rename(store["dir"], f"{store['dir']}.old")
    shutil.copytree(f"{store['dir']}.old", store["dir"])
    store["command"] = [word.replace("store-1=127.0.0.1:9650", "store-1=127.0.0.1:9690") for word in store["command"]]
    c.start(store)
    try:
        c.wait_green(40)
    except TimeoutError:
        raise AssertionError("the nodes have not met the store in 40 s") from None


run(check, "--stores", "1")
