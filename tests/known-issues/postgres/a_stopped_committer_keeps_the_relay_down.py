#!/usr/bin/python3
"""A backend is stopped within the commit of a rebuild, and then the relay restarts. The new relay waits for it."""
import os
import signal
from threading import Thread

import psycopg
from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    # PostgreSQL empties such a table after the extension's last hook, and `currval` locks any relation.
    writer = c.connect()
    writer.execute("SET deadlock_timeout = '1h'; CREATE TEMP TABLE scratch (id bigint) ON COMMIT DELETE ROWS")
    backend, scratch = writer.execute("SELECT pg_backend_pid(), 'scratch'::regclass::oid").fetchone()
    blocker = c.connect()
    blocker.execute(f"BEGIN; DO $$ BEGIN PERFORM currval({scratch}); EXCEPTION WHEN OTHERS THEN END $$")
    Thread(target=writer.execute, args=["SELECT snapdex.rebuild_index('t'); INSERT INTO scratch VALUES (1)"], daemon=True).start()
    wait_for("the commit to wait", lambda: db.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
    os.kill(backend, signal.SIGSTOP)

    db.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
    try:
        db.execute("INSERT INTO t VALUES (2, 'y')")
    except psycopg.Error as error:
        raise AssertionError(f"another session's write gets {error.sqlstate}: {str(error).splitlines()[0]}") from None
    finally:
        os.kill(backend, signal.SIGKILL)


run(check, "--postgres", "--nodes", "1")
