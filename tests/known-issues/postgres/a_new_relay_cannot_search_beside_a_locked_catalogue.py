#!/usr/bin/python3
"""The server restarts while a prepared transaction holds snapdex.indexes. The new relay takes commits, but allows no search until that transaction ends."""
import signal

from harness import run, wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    wait_for("a search", lambda: c.http("GET", "/t/_count")[0] == 200)
    locker = c.connect()
    locker.execute("BEGIN; ALTER TABLE snapdex.indexes SET UNLOGGED; PREPARE TRANSACTION 'locker'")

    [server] = c.stores
    c.signal(server, signal.SIGINT)
    wait_for("PostgreSQL to stop", lambda: not c.is_alive(server))
    c.start(server)
    wait_for("a session", c.connect).execute("INSERT INTO t VALUES (1, 'x')")
    status, reply = c.http("GET", "/t/_search?timeout=20s")
    assert status == 200, f"a search gets {status}: {reply['error']['reason']}"


run(check, "--postgres", "--nodes", "1")
