"""A row that a low disk refuses closes the transaction's earlier token, before any statement has failed.

Steps: on a low disk, a transaction deletes a row and takes a token. It inserts a row in a savepoint, and rolls that back.
Expected: the token lasts until its transaction ends, or a statement fails first.
Got: every statement succeeds, and the token gets 404, "its transaction has ended or rolled back".
CONTROL=1 leaves the disk its room.
"""
import shutil
import subprocess
import time

import psycopg

from core_support import IS_CONTROL, give_small_disk
from harness import run


def check(c):
    [node] = c.nodes
    give_small_disk(c, node, 400)
    c.create_indexed_table()
    db = c.connect()
    db.execute("INSERT INTO t VALUES (1), (2)")
    if not IS_CONTROL:
        subprocess.run(["fallocate", "-l", str(shutil.disk_usage(node["dir"]).free - (17 << 20)), f"{node['dir']}/filler"], check=True)
    time.sleep(9)
    db.execute("BEGIN; DELETE FROM t WHERE id = 1")
    [token] = db.execute("SELECT snapdex.snapshot()").fetchone()
    db.execute("SAVEPOINT a; INSERT INTO t SELECT generate_series(3, 20000)")
    time.sleep(.5)
    db.execute("ROLLBACK TO a")
    status, reply = c.http("POST", "/t/_search", {"pit": {"id": token}})
    try:
        outcome = db.execute("COMMIT").statusmessage
    except psycopg.Error as error:
        outcome = error
    assert status == 200, f"the token gets {status}: {reply['error']['reason']}; COMMIT then gives: {outcome}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": "1024"})
