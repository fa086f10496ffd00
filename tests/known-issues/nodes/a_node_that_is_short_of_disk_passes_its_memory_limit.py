"""A node that takes no changes, but still reads the feed, grows far beyond `--memory`.

Steps: nodes with `--memory 256`, and an index of 60 shards and 3,200 rows. Another program's file leaves node-3 short of disk.
Commit 42,000 updates of 100 rows each.
Expected: node-3 takes no changes, and stays within 256 MiB.
Got: each of its replicas queues every commit that it cannot apply, up to a million, and copies that queue for each checkpoint.
The node passes its limit, and goes on growing.
CONTROL=1 leaves the disk alone.
"""
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from core_support import IS_CONTROL, create_index, give_small_disk, peak_mebibytes, restart
from harness import run


def check(c):
    node = c.nodes[2]
    give_small_disk(c, node, 1000)
    restart(c, node, "--memory", "256")
    c.wait_green()
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, v bigint)")
    c.execute("INSERT INTO t SELECT i, 0 FROM generate_series(0, 3199) i")
    create_index(c, "t", {"v": "long"}, number_of_shards=60)
    c.wait_green()
    if not IS_CONTROL:
        size = shutil.disk_usage(node["dir"]).free - (49 << 20)
        subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)

    def write(first):
        with c.connect() as db:
            for _ in range(1313):
                db.execute(f"UPDATE t SET v = v + 1 WHERE id BETWEEN {first} AND {first + 99}")
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(write, range(0, 3200, 100)))
    time.sleep(10)
    peak = peak_mebibytes(c, node)
    print(f"node-3 took {peak} MiB")
    assert peak <= 256, f"a node with --memory 256 took {peak} MiB"


run(check, "--stores", "1", env={"SNAPDEX_MEMORY": "512", "SNAPDEX_CORES": "2"})
