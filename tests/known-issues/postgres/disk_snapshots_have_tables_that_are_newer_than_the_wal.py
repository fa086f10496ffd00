#!/usr/bin/python3
"""A server starts from disk snapshots, of which the table's is later and has an aborted delete. The rows vanish when that id is used again.

Snapshots keep birth times, and the nodes have seen no commit that the WAL lacks. So the index is not rebuilt, and nothing checks the table.
"""
import shutil
import signal
import subprocess
from pathlib import Path

from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint); INSERT INTO t SELECT g, 0 FROM generate_series(1, 100) g")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"n": {"type": "long"}}}}')""")
    table = db.execute("SELECT pg_relation_filepath('t')").fetchone()[0]
    [server] = c.stores
    data = Path(server["dir"]) / "data"
    copy = data.with_name("copy")
    # The last horizon must be in the copy's WAL too.
    c.cli("cleanup")
    db.execute("CHECKPOINT")
    subprocess.run(["cp", "-a", data, copy], check=True)
    # A hard link keeps the marker's birth time, as a snapshot would.
    subprocess.run(["ln", "-f", data / "snapdex/running", copy / "snapdex/running"], check=True)
    for _ in range(1000):
        db.execute("SELECT pg_current_xact_id()")
    db.execute("BEGIN; DELETE FROM t WHERE id <= 30; ROLLBACK")
    db.execute("CHECKPOINT")
    shutil.copyfile(data / table, copy / table)

    c.signal(server, signal.SIGINT)
    wait_for("PostgreSQL to stop", lambda: not c.is_alive(server))
    shutil.rmtree(data)
    copy.rename(data)
    (data / "postmaster.pid").unlink()
    c.start(server)
    db = wait_for("PostgreSQL to start", c.connect)
    wait_for("a search", lambda: c.http("GET", "/t/_count")[0] == 200)
    for _ in range(2000):
        db.execute("SELECT pg_current_xact_id()")
    rows = db.execute("SELECT count(*) FROM t").fetchone()[0]
    status, reply = c.http("GET", "/t/_count")
    assert status != 200 or reply["count"] == rows, f"the table has {rows} rows, and a search counts {reply['count']}"


run(check, "--postgres")
