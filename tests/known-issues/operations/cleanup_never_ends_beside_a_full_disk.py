"""`snapdex cleanup` waits for ever, and prints nothing, if one node's disk is full. Draining that node does not help.

Expected: it cleans the other nodes and names the one that it could not, as it does for one that is down.
Got: it never returns, although the node is drained and health is green.
CONTROL=1 leaves the disk with room.
"""
import subprocess
import time

from core_support import IS_CONTROL, give_small_disk
from harness import run


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t SELECT generate_series(1, 1000)")
    holder = c.http("GET", "/_status")[1]["indexes"][0]["shards"][0]["replicas"][-1]["node"]
    node = next(it for it in c.nodes if it["name"] == holder)
    give_small_disk(c, node, 100)
    if not IS_CONTROL:
        subprocess.run(["cp", "--sparse=never", "/dev/zero", f"{node['dir']}/lost+found"], capture_output=True, check=False)
    time.sleep(3)
    c.execute("DELETE FROM t WHERE id < 300")
    c.http("POST", "/_cleanup?timeout=5s")
    c.cli("drain", holder).check_returncode()
    c.wait_green()
    try:
        c.cli("cleanup", timeout=40)
    except subprocess.TimeoutExpired:
        raise AssertionError(f"cleanup has not returned after 40 s, although {holder} is drained and health is green") from None


run(check, "--postgres", "--nodes", "4")
