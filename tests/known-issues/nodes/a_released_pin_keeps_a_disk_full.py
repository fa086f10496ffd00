"""Pins fill a node's disk. When they are released it frees nothing, and so never takes a change again.

Steps: an index of 13 MiB. Open a pin and update every row, three times. Another program's file then leaves node-3 short of disk by
1 MiB. Commit one more update, and release the pins, which makes 38 MiB removable.
Expected: node-3 removes the versions that only the pins saw, has room, and catches up.
Got: the horizon waits in each replica's queue, behind the commit whose changes node-3 will not take until it has room.
CONTROL=1 leaves out that one update.
"""
import shutil
import subprocess
import time
from contextlib import suppress

from core_support import IS_CONTROL, create_index, give_small_disk, health, replicas
from harness import run

TEXT = "(SELECT string_agg(md5(random() || '.' || id || j), '') FROM generate_series(1, 20) j)"


def check(c):
    node = c.nodes[2]
    give_small_disk(c, node, 300)
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 20000) id")
    create_index(c, "t", {"v": "keyword"})
    pins = []
    for _ in range(3):
        pins.append(c.http("POST", "/t/_search/point_in_time?keep_alive=20m")[1]["pit_id"])
        db.execute(f"UPDATE t SET v = {TEXT}")
    time.sleep(30)  # The merges end, and the log shrinks.

    size = shutil.disk_usage(node["dir"]).free - (14 << 20)
    subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(2)
    if not IS_CONTROL:
        db.execute("UPDATE t SET v = '' WHERE id = 1")
    if c.http("DELETE", "/_search/point_in_time", {"pit_id": pins})[0] != 200:
        raise RuntimeError("the pins were not released")

    with suppress(subprocess.TimeoutExpired):
        c.cli("cleanup", timeout=15)
    with suppress(TimeoutError):
        c.wait_green(35)
    pinned = {it["node"]: it["pinned_versions"] for it in replicas(c)}
    assert health(c)["status"] == "green", f"no snapshot is open, but these versions are pinned: {pinned}; {health(c)['reasons']}"


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
