"""If a load has searched, and another program then takes most of the reserves, its rollback frees nothing.

Expected: the aborted versions are removed, which makes ample room.
Got: the replicas abstain, so the abort cannot reach them by the stream. They are told directly only of writers that never searched.
CONTROL=1 leaves out the search.
"""
import shutil
import subprocess
import time
from contextlib import suppress

from core_support import IS_CONTROL, count_in_sql, create_index, give_small_disk, health
from harness import run

TEXT = "(SELECT string_agg(md5(id || '.' || j), '') FROM generate_series(1, 20) j)"


def check(c):
    for node in c.nodes:
        give_small_disk(c, node, 100)
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text)")
    create_index(c, "t", {"v": "keyword"})
    db.execute("BEGIN")
    db.execute(f"INSERT INTO t SELECT id, {TEXT} FROM generate_series(1, 20000) id")
    if not IS_CONTROL:
        count_in_sql(db)
    time.sleep(20)  # The rows are sealed, and the log shrinks.
    for node in c.nodes:
        size = shutil.disk_usage(node["dir"]).free - (3 << 20)
        subprocess.run(["fallocate", "-l", str(size), f"{node['dir']}/filler"], check=True)
    time.sleep(1)
    db.execute("ROLLBACK")
    with suppress(TimeoutError):
        c.wait_green(15)
    assert health(c)["status"] == "green", f"after the rollback: {health(c)['reasons']}"


run(check, "--postgres")
