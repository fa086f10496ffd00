#!/usr/bin/python3
"""A running server is copied, and crashes before its relay has renewed the marker, so `rsync -a` leaves that in place.
The index is not rebuilt, although the copy's table is newer than its WAL. This is a race, which the relay sometimes wins."""
import time

from harness import run


def check(c):
    c.create_indexed_table()
    db = c.connect()
    db.execute("INSERT INTO t SELECT generate_series(1, 100)")
    # The last horizon must be in the copy's WAL too.
    c.cli("cleanup")
    db.execute("CHECKPOINT")
    time.sleep(3)  # The relay notes that the WAL has grown.
    c.expect_plain_copy_to_be_noticed(db)


run(check, "--postgres")
