#!/usr/bin/python3
"""A replica applies a commit in one step. Small commits to the shard are acknowledged meanwhile, but one of a few thousand rows waits."""
import threading
import time

import psycopg
from harness import run

LARGE_ROWS = 3_000_000
OTHER_ROWS = 20_000


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)")
    db.execute(f"INSERT INTO t SELECT i, 0 FROM generate_series(1, {OTHER_ROWS + LARGE_ROWS}) i")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"n": {"type": "long"}}}}')""")
    large = c.connect()
    large.execute("BEGIN")
    large.execute(f"UPDATE t SET n = 1 WHERE id > {OTHER_ROWS}")

    def slowest_other_commit(seconds):
        slowest, end = 0, time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            try:
                db.execute(f"UPDATE t SET n = n + 1 WHERE id <= {OTHER_ROWS}")
            except psycopg.Error as error:
                raise AssertionError(f"a commit of other rows failed: {error}") from None
            slowest = max(slowest, time.monotonic() - began)
        return slowest

    slowest_other_commit(3)
    usual = slowest_other_commit(3)
    threading.Timer(.5, large.execute, ["COMMIT"]).start()
    slowest = slowest_other_commit(5)
    assert slowest < max(1, 3 * usual), f"a commit of other rows took {slowest:.1f} s, and at most {usual:.2f} s before"


run(check, "--nodes", "1", "--postgres")
