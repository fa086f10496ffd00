"""A failed primary that is restored from its backup, and is cut off from every node, takes indexed writes beside its successor.

A base backup is taken. The primary crashes, and its standby is promoted and gets the epoch. The failed machine is restored from
the backup and started, where clients reach it and no member does. An application that lists both hosts finds it first.
Expected: 57014, as on the deposed primary itself.
Got: both servers acknowledge writes, and no search shows those of the restored one.
CONTROL=1 starts the deposed primary with its own folder.
"""
import shutil
import subprocess

from harness import copy_folder
from known_support import commits, drop_packets
from operations_support import data_folder, first_count, shell
from standbys_support import CONTROL, catch_up, crash, create_table, cut_off, promote, query, run_with_standbys, start, wait_until_ready


def check(c):
    old, new = c.stores
    create_table(c, old)
    wait_until_ready(c, new)
    shell(c, "pg_basebackup --checkpoint=fast --pgdata backup")
    catch_up(c, old, new)
    crash(c, old)
    promote(c, new)
    query(c, new, "UPDATE t SET n = 1")
    if not CONTROL:
        subprocess.run(["chown", "-R", f"--reference={data_folder(c)}", c.dir / "backup"], check=True)
        shutil.rmtree(data_folder(c))
        copy_folder(c.dir / "backup", data_folder(c))
    drop_packets(*cut_off(old))
    start(c, old)
    is_acknowledged = any(commits(c, old, f"INSERT INTO t VALUES ({key}, 0)") for key in range(1001, 1005))
    query(c, new, "INSERT INTO t VALUES (2001, 0)")
    assert not is_acknowledged, f"each server acknowledged an insert, and a search counts {first_count(c, 't')} of 102 rows"


run_with_standbys(check, 1, "--nodes", "1")
