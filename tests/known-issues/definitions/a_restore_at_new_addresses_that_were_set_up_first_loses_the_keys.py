"""A restore on hosts with new addresses loses every scoped key, if those hosts had been started with an empty database first.

Expected: new nodes take the keys of the backup (docs/backup.md). Got: the index is whole, and the key gets 401.
CONTROL=1 starts no empty database.
"""
import shutil

from harness import copy_folder, edited, run, wait_for
from operations_support import CONTROL, data_folder, first_count, shell, start_postgres, stop


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t SELECT generate_series(1, 10)")
    key = {"Authorization": f"Bearer {c.http('PUT', '/_keys/shop', {'indexes': ['t']})[1]['key']}"}
    shell(c, "pg_basebackup --checkpoint=fast --no-sync --pgdata backup")
    stop(c, c.stores[0])
    shutil.rmtree(data_folder(c))
    with c.stopped(*c.nodes):
        for node in c.nodes:
            shutil.rmtree(node["dir"])
        for process in c.nodes + c.stores:
            process.update(edited(process, {":965": ":966", ":940": ":941"}))
    if not CONTROL:
        start_postgres(c)
        c.wait_green()
        stop(c, c.stores[0])
        shutil.rmtree(data_folder(c))
    copy_folder(c.dir / "backup", data_folder(c))
    start_postgres(c)
    wait_for("a rebuild", lambda: c.cli("rebuild", "t").returncode == 0)
    wait_for("the index", lambda: first_count(c, "t") == 10)
    count = first_count(c, "t", 3, headers=key)
    assert count == 10, f"the cluster has the keys {c.http('GET', '/_keys')[1]}, and the key gets {str(count)[:3]}"


run(check, "--postgres")
