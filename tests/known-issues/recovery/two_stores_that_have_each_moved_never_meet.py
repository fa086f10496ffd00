#!/usr/bin/python3
"""Two of three stores move, one after the other, and each is given only its own new address. Each then calls the other's old one."""
from harness import run


def move(c, store, old, new):
    c.wait_green()
    c.kill(store)
    store["command"] = [word.replace(f"=127.0.0.1:{old}", f"=127.0.0.1:{new}") for word in store["command"]]
    c.start(store)


def check(c):
    move(c, c.stores[1], 9651, 9691)
    move(c, c.stores[2], 9652, 9692)
    try:
        c.wait_green(40)
    except TimeoutError:
        raise AssertionError("the second store has not rejoined in 40 s") from None


run(check)
