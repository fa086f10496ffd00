#!/usr/bin/python3
"""The relay restarts while a command holds snapdex.indexes. The new relay takes commits, but allows no search until that command's transaction ends."""
from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    wait_for("a search", lambda: c.http("GET", "/t/_count")[0] == 200)
    rewriter = c.connect()
    rewriter.execute("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED")

    db.execute("SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots")
    db.execute("INSERT INTO t VALUES (1, 'x')")
    status, reply = c.http("GET", "/t/_search?timeout=20s")
    assert status == 200, f"a search gets {status}: {reply['error']['reason']}"


run(check, "--postgres", "--nodes", "1")
