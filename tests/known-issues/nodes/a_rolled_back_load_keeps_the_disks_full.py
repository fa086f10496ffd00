"""A bulk load that has filled the nodes' disks is rolled back, but its rows stay, and no commit succeeds again.

Steps: an empty index. An open transaction inserts 60 MiB of rows. The disks are then 1 MiB short of their reserve. (Here a file
takes the rest, for the sake of repeating. A load that goes on until it is refused usually ends in the same way.) Roll back.
Expected: the aborted versions are removed, which makes ample room, and a row can be committed.
Got: an abort is a change in the shard's stream, and a node that is short of disk takes none. So the versions stay unresolved,
the disks stay full, `snapdex cleanup` removes nothing, and every commit fails with 57014, on a table that is empty.
CONTROL=1 rolls back a second before the disks run short.
"""
import shutil
import subprocess
import time
from contextlib import suppress

import psycopg

from core_support import IS_CONTROL, create_index, give_small_disk, replicas
from harness import run

TEXT = "(SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 20) j)"


def check(c):
    for node in c.nodes:
        give_small_disk(c, node, 300)
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    create_index(c, "t", {"v": "keyword"})
    c.cli("cleanup", "--off").check_returncode()  # So that the control's disks run short too.
    db.execute("BEGIN")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 90000) id")
    time.sleep(30)  # The merges end, and the log shrinks.

    if IS_CONTROL:
        db.execute("ROLLBACK")
        time.sleep(1)
    for node in c.nodes:
        size = shutil.disk_usage(node["dir"]).free - (14 << 20)
        subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(2)
    db.execute("ROLLBACK")
    c.cli("cleanup", "--on").check_returncode()

    with suppress(subprocess.TimeoutExpired):
        c.cli("cleanup", timeout=15)
    with suppress(TimeoutError):
        c.wait_green(30)
    try:
        db.execute("INSERT INTO t VALUES (1, '')")
    except psycopg.Error as error:
        unresolved = [it["unresolved_versions"] for it in replicas(c)]
        raise AssertionError(f"after the rollback, {unresolved} versions are unresolved, and a commit fails: {error}")


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
