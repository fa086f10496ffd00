#!/usr/bin/python3
"""Every store moves, one at a time, and the nodes are not given the new addresses. A node that then loses its disk does not find them."""
import shutil
import time

from harness import run


def check(c):
    c.wait_green()
    command = c.stores[0]["command"]
    addresses = dict(entry.split("=") for entry in command[command.index("--stores") + 1].split(","))
    for n, store in enumerate(c.stores):
        c.kill(store)
        addresses[store["name"]] = f"127.0.0.1:{9690 + n}"
        command = store["command"]
        command[command.index("--stores") + 1] = ",".join(f"{name}={address}" for name, address in addresses.items())
        c.start(store)
        time.sleep(3)
        c.wait_green()

    node = c.nodes[2]
    c.kill(node)
    shutil.rmtree(node["dir"])
    c.start(node)
    try:
        c.wait_green(40)
    except TimeoutError:
        raise AssertionError("the emptied node has not found the stores in 40 s") from None


run(check)
