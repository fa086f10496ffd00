#!/usr/bin/python3
"""A commit that waits for a standby should not keep a new relay from serving other tables.

It does if that commit changes an index. No indexed table can then be written until the standby is back.
"""
import threading
from contextlib import suppress

import psycopg
from harness import run, wait_for

BODY = '{"mappings": {"properties": {"a": {"type": "keyword"}}}}'


def build_with_the_standby(c):
    with suppress(psycopg.Error):
        builder = c.connect()
        builder.execute("SET synchronous_commit = on")
        builder.execute("SELECT snapdex.create_index('other', %s)", [BODY])


def check(c):
    db = c.connect()
    db.execute("SET synchronous_commit = local")
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); CREATE TABLE other (LIKE t INCLUDING ALL)")
    db.execute("SELECT snapdex.create_index('t', %s)", [BODY])
    db.execute("ALTER SYSTEM SET synchronous_standby_names = 'away'")
    db.execute("SELECT pg_reload_conf()")
    db.execute("CHECKPOINT")  # The checkpointer is the one that tells the other processes of that setting.
    threading.Thread(target=build_with_the_standby, args=[c], daemon=True).start()
    wait_for("the commit to wait", lambda: db.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'").rowcount)
    db.execute("INSERT INTO t VALUES (1, 'x')")

    db.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
    db.execute("SET snapdex.timeout = '10s'")
    try:
        db.execute("INSERT INTO t VALUES (2, 'x')")
    except psycopg.Error as error:
        raise AssertionError(f"a write fails while another table's build waits: {str(error).splitlines()[0]}") from None


run(check, "--postgres", "--nodes", "1")
