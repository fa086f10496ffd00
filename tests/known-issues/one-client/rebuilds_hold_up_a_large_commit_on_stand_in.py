#!/usr/bin/python3
"""A commit sends all its changes to each new generation. If rebuilds follow each other faster than that, it never ends."""
import threading
import time

from harness import run

ROWS = 500_000


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, n bigint)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"n": {"type": "long"}}}}')""")
    writer = c.connect()
    began = time.monotonic()
    writer.execute(f"BEGIN; INSERT INTO t SELECT i, 0 FROM generate_series(1, {ROWS}) i")
    patience = max(20, 10 * (time.monotonic() - began))

    db.execute("SELECT snapdex.rebuild_index('t')")
    commit = threading.Thread(target=writer.execute, args=["COMMIT"], daemon=True)
    commit.start()
    end = time.monotonic() + patience
    while commit.is_alive() and time.monotonic() < end:
        db.execute("SELECT snapdex.rebuild_index('t')")
    was_held_up = commit.is_alive()
    commit.join(60)
    assert not was_held_up, f"the commit was still waiting after {patience:.0f} s of rebuilds, and ended {time.monotonic() - end:.1f} s after the last"
    assert db.execute("SELECT count(*) FROM t").fetchone()[0] == ROWS, "the commit has failed"


run(check, "--nodes", "1", "--stores", "1")
