"""A rebuild that does not fit on the disks fails, but its files stay, and the old index never takes a commit again.

It breaks "If the rebuild fails or is interrupted, nothing has changed" (docs/sql.md).
Steps: an index of 60 MiB, on nodes with 25 MiB free above their reserves. Run `snapdex rebuild`, wait 30 s, and commit a row.
Expected: the rebuild fails, its replicas are deleted, and the commit succeeds.
Got: the build runs through the reserve, so the disks count as failed. The map then has no leader to drop the generation, and
the nodes have no room to restart. Health stays red, and `snapdex.drop_index` frees nothing either.
CONTROL=1 leaves out the rebuild.
"""
import shutil
import subprocess
import time
from contextlib import suppress

import psycopg

from core_support import IS_CONTROL, create_index, give_small_disk
from harness import run

TEXT = "(SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 20) j)"
DISK_MEBIBYTES = 200


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 100000) id")
    create_index(c, "t", {"v": "keyword"}, number_of_shards=4)
    time.sleep(25)  # The merges end, and the log shrinks.
    for node in c.nodes:
        give_small_disk(c, node, DISK_MEBIBYTES)
        size = shutil.disk_usage(node["dir"]).free - (DISK_MEBIBYTES // 20 + 25 << 20)
        subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)

    if not IS_CONTROL:
        c.cli("rebuild", "t")
    with suppress(TimeoutError, ConnectionError):  # The nodes may be down.
        c.wait_green(30)
    try:
        db.execute("INSERT INTO t VALUES (0, '')")
    except psycopg.Error as error:
        raise AssertionError(f"30 s after the rebuild failed, so does a commit: {error}")


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
