"""Stores that are given new addresses for all the nodes, and start before any of them, can split between two clusters.

Everything is killed. The stores' lists then name the nodes by other ports, which lead to the same nodes, as through proxies.
The stores are started, and ten seconds later the nodes.
Expected: health turns green.
Got: members refuse each other as being of "another cluster of the same name".
CONTROL=1 starts the nodes first.
"""
import subprocess
import time

from harness import edited, run
from known_support import CONTROL, eventually
from operations_support import health


def check(c):
    c.create_indexed_table(replicas=2)
    c.wait_green()
    for process in c.stores + c.nodes:
        c.kill(process)
    rules = "".join(f"tcp dport {9410 + it} redirect to :{9400 + it}; " for it in range(3))
    subprocess.run(["nft", f"table ip proxies {{ chain out {{ type nat hook output priority -100; {rules}}}; }}"], check=True)
    c.stores = [edited(store, {":940": ":941"}) for store in c.stores]
    for group in (c.nodes, c.stores) if CONTROL else (c.stores, c.nodes):
        for process in group:
            c.start(process)
        time.sleep(10)
    is_green = eventually(lambda: health(c)[0] == "green", 45)
    refusals = sum(c.log(it).count("another cluster") for it in c.stores + c.nodes)
    assert is_green, f"members refused each other {refusals} times, and the health is {health(c)}"


run(check)
