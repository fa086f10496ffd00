#!/usr/bin/python3
"""A server is copied while its relay is paused, and then crashes. Only the relay renews the marker, so `rsync -a` leaves that in place.
The index is not rebuilt, although the copy's table is newer than its WAL."""
import os
import signal

from harness import run


def check(c):
    c.create_indexed_table()
    db = c.connect()
    db.execute("INSERT INTO t SELECT generate_series(1, 100)")
    # The last horizon must be in the copy's WAL too.
    c.cli("cleanup")
    db.execute("CHECKPOINT")
    [relay] = db.execute("SELECT pid FROM pg_stat_activity WHERE backend_type = 'snapdex relay'").fetchone()
    os.kill(relay, signal.SIGSTOP)
    c.expect_plain_copy_to_be_noticed(db)


run(check, "--postgres")
