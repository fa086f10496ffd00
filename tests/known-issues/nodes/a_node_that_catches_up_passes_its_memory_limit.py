"""A node that catches up after a restart goes far beyond `--memory`.

Steps: an index of 60 shards and 1,000 rows. Kill node-3, which has `--memory 256`. Update those rows 400 times, to 1 KB each,
and start node-3 again.
Expected: it catches up within its limit.
Got: all 60 replicas take their windows of entries and their queues of batches at once, and the node grows to between 320 and 450 MiB.
CONTROL=1 leaves node-3 running.
"""
import time
from contextlib import nullcontext

from core_support import IS_CONTROL, create_index, peak_mebibytes, restart
from harness import run


def check(c):
    node = c.nodes[2]
    node["command"] += ["--memory", "256"]
    restart(c, node)
    c.wait_green()
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute("INSERT INTO t SELECT i, '' FROM generate_series(1, 1000) i")
    create_index(c, "t", {"v": "keyword"}, number_of_shards=60)
    c.wait_green()

    with nullcontext() if IS_CONTROL else c.stopped(node):
        for turn in range(400):
            db.execute(f"UPDATE t SET v = repeat('{turn:04}', 250) || id")
    c.wait_green()
    time.sleep(5)
    peak = peak_mebibytes(c, node)
    print(f"node-3 took {peak} MiB")
    assert peak <= 256, f"a node with --memory 256 took {peak} MiB"


run(check, "--stores", "1", env={"SNAPDEX_MEMORY": "512"})
