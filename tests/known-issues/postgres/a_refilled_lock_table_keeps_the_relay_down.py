#!/usr/bin/python3
"""A role fills PostgreSQL's lock table again between one relay's exit and the next one's start, and leaves two entries free.

That is enough for an open session to write a plain table, and too few for PostgreSQL to connect the relay.
"""
import os
import signal
from pathlib import Path

import psycopg
from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); CREATE TABLE plain (id bigint); CREATE ROLE guest")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    db.execute("INSERT INTO t VALUES (1, 'x'); INSERT INTO plain VALUES (1)")
    guest = c.connect()
    guest.execute("SET ROLE guest")
    relay = db.execute("SELECT active_pid FROM pg_replication_slots").fetchone()[0]

    # The role has a second for this. Pausing the postmaster only makes sure that it is in time.
    c.signal(c.stores[0], signal.SIGSTOP)
    os.kill(relay, signal.SIGTERM)
    wait_for("the relay to exit", lambda: ") Z" in Path(f"/proc/{relay}/stat").read_text())
    guest.execute("""DO $$ BEGIN PERFORM pg_advisory_lock(n) FROM generate_series(1, 1000000) n;
                     EXCEPTION WHEN out_of_memory THEN PERFORM pg_advisory_unlock(1), pg_advisory_unlock(2); END $$""")
    c.signal(c.stores[0], signal.SIGCONT)

    wait_for("a write of the plain table", lambda: db.execute("INSERT INTO plain VALUES (2)"))
    try:
        db.execute("INSERT INTO t VALUES (2, 'y')")
    except psycopg.Error as error:
        raise AssertionError(f"a write of the indexed table gets {error.sqlstate}: {str(error).splitlines()[0]}") from None


run(check, "--postgres", "--nodes", "1")
