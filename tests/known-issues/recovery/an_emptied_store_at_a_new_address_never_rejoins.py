#!/usr/bin/python3
"""A store's host is replaced, so it comes back at another address and with an empty folder. The others go on calling its old address."""
import shutil

from harness import run


def check(c):
    c.wait_green()
    store = c.stores[2]
    c.kill(store)
    shutil.rmtree(store["dir"])
    store["command"] = [word.replace("store-3=127.0.0.1:9652", "store-3=127.0.0.1:9690") for word in store["command"]]
    c.start(store)
    try:
        c.wait_green(40)
    except TimeoutError:
        raise AssertionError("the store has not rejoined in 40 s") from None


run(check)
