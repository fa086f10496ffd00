"""Once most nodes' disks have run completely full, dropping the index that takes the space frees nothing.

Steps: an index of 30 MiB. Another program's file fills each node's disk. Call `snapdex.drop_index`.
Expected: failures.md says "Make room, or drop an index", and a dropped index's files are deleted at once.
Got: the drop commits, but the map's voters get ENOSPC as they log it, and stop voting. No file is deleted, so no test write
succeeds, and health stays red.
CONTROL=1 leaves 5 MiB free, which is still below the reserve.
"""
import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from core_support import IS_CONTROL, create_index, give_small_disk, health
from harness import run, wait_for

TEXT = "(SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 20) j)"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 50000) id")
    create_index(c, "t", {"v": "keyword"})
    for node in c.nodes:
        give_small_disk(c, node, 200)
    time.sleep(25)  # The merges end, and the log shrinks.
    for node in c.nodes:
        size = shutil.disk_usage(node["dir"]).free - (5 << 20 if IS_CONTROL else 0)
        subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(2)
    db.execute("SELECT snapdex.drop_index('t')")

    def segments():
        return [file for node in c.nodes for file in Path(node["dir"]).glob("shards/**/*.segment")]
    with suppress(TimeoutError):
        wait_for("the files to be deleted", lambda: not segments(), 30)
    assert not segments(), f"30 s after the drop, {len(segments())} segments remain, and health is {health(c)['status']}"


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
