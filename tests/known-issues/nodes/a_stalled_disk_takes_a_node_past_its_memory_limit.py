"""A node whose disk hangs keeps 64 MiB of entries for each replica, whatever its `--memory`.

Steps: node-3 has `--memory 256`, and an index has 12 shards of 1,000 rows together. The fsyncs of node-3 stop returning.
Update those rows 600 times, to 1 KB each.
Expected: node-3 falls behind within its limit. Raft's newest entries have a share of 1/32.
Got: it holds all that was written, and grows to over 450 MiB.
CONTROL=1 leaves the disk alone.
"""
from core_support import IS_CONTROL, create_index, give_stalling_disk, peak_mebibytes
from harness import run


def check(c):
    node = c.nodes[2]
    switch = give_stalling_disk(c, node, "--memory", "256")
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    c.execute("INSERT INTO t SELECT i, '' FROM generate_series(1, 1000) i")
    create_index(c, "t", {"v": "keyword"}, number_of_shards=12)
    c.wait_green()
    if not IS_CONTROL:
        switch.touch()
    db = c.connect()
    for turn in range(600):
        db.execute(f"UPDATE t SET v = repeat('{turn:04}', 250)")
        db.execute("SELECT pg_sleep(0.05)")
    peak = peak_mebibytes(c, node)
    print(f"node-3 took {peak} MiB")
    assert peak <= 256, f"a node with --memory 256 took {peak} MiB"


run(check, "--stores", "1", env={"SNAPDEX_MEMORY": "512"})
