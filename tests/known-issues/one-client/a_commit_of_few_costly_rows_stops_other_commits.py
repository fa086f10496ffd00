#!/usr/bin/python3
"""A store writes a commit of up to 500 changes in one step, however costly they are. All other commits wait."""
import threading
import time

from harness import run

COLUMNS = 400
LONG_DECIMAL = "7" * 999 + "." + "3" * 999


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE other (id bigint PRIMARY KEY, n bigint); INSERT INTO other VALUES (1, 0)")
    columns = ", ".join(f"c{i} numeric DEFAULT {LONG_DECIMAL}" for i in range(COLUMNS))
    db.execute(f"CREATE TABLE costly (id bigint PRIMARY KEY, {columns})")
    db.execute(";".join(f"CREATE INDEX ON costly (c{i})" for i in range(COLUMNS)))
    costly = c.connect()
    costly.execute("BEGIN; INSERT INTO costly (id) SELECT i FROM generate_series(1, 500) i")

    def time_other_commit():
        began = time.monotonic()
        db.execute("UPDATE other SET n = n + 1")
        return time.monotonic() - began

    commit = threading.Thread(target=costly.execute, args=["COMMIT"])
    commit.start()
    slowest = max(time_other_commit() for _ in iter(commit.is_alive, False))
    assert slowest < .5, f"a commit to another table took {slowest:.1f} s"


run(check, "--nodes", "1", "--stores", "1")
