#!/usr/bin/python3
"""A store writes large commits in order. Small commits go ahead of them, but one of over 500 changes waits, even if it is to another table."""
import threading
import time

from harness import run

LARGE_ROWS = 4_000_000
OTHER_ROWS = 1000


def check(c):
    db = c.connect()
    for table, rows in ("large", LARGE_ROWS), ("other", OTHER_ROWS):
        db.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, n bigint)")
        db.execute(f"INSERT INTO {table} SELECT i, 0 FROM generate_series(1, {rows}) i")
    large = c.connect()
    large.execute("BEGIN; UPDATE large SET n = 1")

    def time_other_commit():
        began = time.monotonic()
        db.execute("UPDATE other SET n = n + 1")
        return time.monotonic() - began

    usual = max(time_other_commit() for _ in range(20))
    commit = threading.Thread(target=large.execute, args=["COMMIT"])
    commit.start()
    slowest = max(time_other_commit() for _ in iter(commit.is_alive, False))
    assert slowest < max(.5, 3 * usual), f"a commit to another table took {slowest:.1f} s, and at most {usual:.2f} s before"


run(check, "--nodes", "1", "--stores", "1")
