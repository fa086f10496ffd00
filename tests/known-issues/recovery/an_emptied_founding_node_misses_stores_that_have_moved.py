#!/usr/bin/python3
"""Two of three stores move, one after the other. A founding node then loses its folder, and knows only their old addresses."""
import shutil

from harness import run


def check(c):
    for store, old, new in (c.stores[1], 9651, 9691), (c.stores[2], 9652, 9692):
        c.wait_green()
        c.kill(store)
        for each in c.stores:
            each["command"] = [word.replace(f"=127.0.0.1:{old}", f"=127.0.0.1:{new}") for word in each["command"]]
        c.start(store)
    c.wait_green()

    node = c.nodes[2]
    c.kill(node)
    shutil.rmtree(node["dir"])
    c.start(node)
    try:
        c.wait_green(40, node=2)
    except TimeoutError:
        raise AssertionError("the emptied node has not rejoined in 40 s") from None


run(check)
