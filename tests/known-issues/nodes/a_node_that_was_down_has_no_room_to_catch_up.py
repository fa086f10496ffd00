"""A node that was down for a while never catches up if its shard takes over half of its disk.

Steps: an index with the default of one shard. node-3 has a disk of 1.9 times its size, where scaling.md asks for 1.6.
Kill node-3, rewrite a few rows until the leader's log has dropped what node-3 lacks, and start node-3. The index has not grown.
Expected: it catches up, with no command.
Got: it keeps its outdated files while it fetches a peer's, fills the disk, deletes the copy, and starts again, for ever.
Health says only that a replica "is catching up". A damaged segment has the same end.
CONTROL=1 gives it a disk of four times the index.
"""
import time
from contextlib import suppress
from pathlib import Path

from core_support import IS_CONTROL, create_index, give_small_disk, health
from harness import run

TEXT = "(SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 20) j)"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 160000) id")
    create_index(c, "t", {"v": "keyword"})
    time.sleep(15)  # The merges end.
    node = c.nodes[2]
    index_mebibytes = sum(file.stat().st_size for file in Path(node["dir"]).glob("shards/**/*")) >> 20
    disk_mebibytes = int(index_mebibytes * (4 if IS_CONTROL else 1.9))
    give_small_disk(c, node, disk_mebibytes)

    with c.stopped(node):
        for turn in range(200):
            db.execute(f"UPDATE t SET v = repeat('{turn:04}', 2500) WHERE id <= 100")
        db.execute("UPDATE t SET v = '' WHERE id <= 100")
        time.sleep(25)  # The others take a checkpoint, and clean up.
    with suppress(TimeoutError):
        c.wait_green(40)
    fillings = c.log(node).count("taking no more data")
    assert health(c)["status"] == "green", \
        f"with {index_mebibytes} MiB of index on {disk_mebibytes} MiB, the disk ran full {fillings} times: {health(c)['reasons']}"


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
