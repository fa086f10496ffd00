#!/usr/bin/python3
"""Commits go on while a command rewrites snapdex.indexes, and they should after the relay has restarted too.

A new relay waits for that command's exclusive lock, so no indexed table can be written until its transaction ends.
"""
import psycopg
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    db.execute("INSERT INTO t VALUES (1, 'x')")
    holder = c.connect()
    holder.execute("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")  # It stands for a slow VACUUM FULL.
    db.execute("INSERT INTO t VALUES (2, 'x')")

    db.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
    db.execute("SET snapdex.timeout = '10s'")
    try:
        db.execute("INSERT INTO t VALUES (3, 'x')")
    except psycopg.Error as error:
        raise AssertionError(f"a write fails while snapdex.indexes is locked: {str(error).splitlines()[0]}") from None


run(check, "--postgres", "--nodes", "1")
