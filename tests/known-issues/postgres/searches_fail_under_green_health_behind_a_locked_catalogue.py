#!/usr/bin/python3
"""The relay restarts while a command rewrites snapdex.indexes. Searches fail until that command ends, and health does not show it."""
from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    holder = c.connect()
    holder.execute("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")  # It stands for a slow VACUUM FULL.
    db.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
    wait_for("the new relay", lambda: db.execute("INSERT INTO t VALUES (1, 'x') ON CONFLICT DO NOTHING"))

    status, _ = c.http("GET", "/t/_search")
    _, health = c.http("GET", "/_cluster/health")
    assert status == 200, f"a search gets {status}, and health is {health['status']}"


run(check, "--postgres", "--nodes", "1")
