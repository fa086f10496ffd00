#!/usr/bin/python3
"""A role with no privileges should not be able to stop the writes to indexed tables.

It takes advisory locks until PostgreSQL's lock table is nearly full. A running relay goes on, and so do writes to other
tables. But a relay that stops cannot start again, so no indexed table can be written until there is room.
"""
from contextlib import suppress

import psycopg
from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); CREATE TABLE other (id bigint PRIMARY KEY)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    db.execute("INSERT INTO t VALUES (1, 'x'); CREATE ROLE guest LOGIN")
    relay = db.execute("SELECT active_pid FROM pg_replication_slots").fetchone()[0]

    guest = c.connect(user="guest")
    with suppress(psycopg.errors.OutOfMemory):
        guest.execute("SELECT count(pg_advisory_lock(n)) FROM generate_series(1, 1000000) n")
    guest.execute("SELECT count(pg_advisory_unlock(n)) FROM generate_series(1, 6) n")
    db.execute("INSERT INTO t VALUES (2, 'x')")

    wait_for("the relay to stop", lambda: db.execute("SELECT pg_terminate_backend(%s, 10000)", [relay]).fetchone()[0])
    db.execute("INSERT INTO other VALUES (1); SET snapdex.timeout = '10s'")
    try:
        db.execute("INSERT INTO t VALUES (3, 'x')")
    except psycopg.Error as error:
        guest.close()
        wait_for("a write once there is room", lambda: db.execute("INSERT INTO t VALUES (3, 'x')"))
        raise AssertionError(f"a write fails while the lock table is full: {str(error).splitlines()[0]}") from None


run(check, "--postgres", "--nodes", "1")
