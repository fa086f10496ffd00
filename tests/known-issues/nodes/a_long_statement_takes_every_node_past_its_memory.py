"""While one long statement runs, each node keeps an undo record for every commit, without bound.

A READ COMMITTED statement reads another table in plain SQL, and takes minutes. Meanwhile 300,000 short commits each update six rows.
KIND=connector runs it with the connector, under REPEATABLE READ. KIND=standby pauses a standby's replay instead.
Expected: the node stays within its 256 MiB.
Got: it grows by about 200 bytes for each commit and shard.
CONTROL=1 leaves out the statement, or the pause.
"""
import os
import subprocess
import time

from core_support import peak_mebibytes
from harness import run
from known_support import CONTROL, in_background
from operations_support import call, first_count
from standbys_support import query, wait_until_ready

KIND = os.environ.get("KIND", "statement")
FLAGS = {"statement": ["--postgres"], "connector": ["--managed"], "standby": ["--postgres", "--standbys", "1"]}
MEMORY, CLIENTS, COMMITS, SECONDS = 256, 16, 300_000, 300


def check(c):
    standbys, c.stores = c.stores[1:], c.stores[:1]
    db, report = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 500000) g")
    db.execute("CREATE TABLE invoices AS SELECT 1 AS amount")
    call(db, "create_index", "t", {"settings": {"number_of_shards": 6}, "mappings": {"properties": {"n": {"type": "integer"}}}})
    if first_count(c, "t", 120) != 500_000:
        raise TimeoutError("the index was not built")
    if KIND == "connector":
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    if standbys and not CONTROL:
        wait_until_ready(c, *standbys)
        query(c, standbys[0], "SELECT pg_wal_replay_pause()")
    elif not CONTROL:
        in_background(lambda: report.execute(f"SELECT pg_sleep({2 * SECONDS}), sum(amount) FROM invoices"))
    rows = ", ".join(f":a + {83000 * n}" for n in range(6))
    (c.dir / "write.sql").write_text(f"\\set a random(1, 83000)\nUPDATE t SET n = n + 1 WHERE id IN ({rows});\n")
    writers = subprocess.Popen(["pgbench", "-h", db.info.host, "-p", str(db.info.port), "-U", "postgres", "-n", "-M", "prepared",
                                "-c", str(CLIENTS), "-t", str(COMMITS // CLIENTS), "-f", c.dir / "write.sql", "postgres"], stdout=subprocess.DEVNULL)
    end = time.monotonic() + SECONDS
    while writers.poll() is None and time.monotonic() < end:
        time.sleep(5)
        [commits] = db.execute("SELECT sum(n) / 6 FROM t").fetchone()
        peak = peak_mebibytes(c, c.nodes[0])
        print(f"{commits} commits, and a peak of {peak} MiB")
        assert peak <= MEMORY, f"after {commits} commits the node has taken {peak} MiB, of {MEMORY}"
    if commits < COMMITS * .7:
        raise TimeoutError(f"this machine made only {commits} commits")


run(check, *FLAGS[KIND], "--nodes", "1", env={"SNAPDEX_MEMORY": str(MEMORY)})
