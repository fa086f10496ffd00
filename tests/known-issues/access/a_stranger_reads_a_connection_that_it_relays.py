#!/usr/bin/python3
"""A local user without the secret takes a node's peer port while the node restarts, and passes the relay's connection on to the node.
Frames are signed but not encrypted, so that user sees the rows in them."""
import socket
import threading
from contextlib import suppress

from harness import run, wait_for

PEER_PORT = ("127.0.0.1", 9400)


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    seen = bytearray()

    def pass_on(source, sink):
        with suppress(OSError), source, sink:
            while data := source.recv(1 << 16):
                seen.extend(data)
                sink.sendall(data)

    # The relay makes several connections, and only one of them carries rows.
    for attempt in range(10):
        c.kill(c.nodes[0])
        with wait_for("the port", lambda: socket.create_server(PEER_PORT)) as port:
            c.start(c.nodes[0])
            caller, _ = port.accept()
        callee = wait_for("the node", lambda: socket.create_connection(PEER_PORT))
        for ends in (caller, callee), (callee, caller):
            threading.Thread(target=pass_on, args=ends, daemon=True).start()
        c.wait_green()
        db.execute("INSERT INTO t VALUES (%s, 'top secret')", [attempt])
        assert b"top secret" not in seen, "a stranger read a row"


run(check, "--postgres", "--nodes", "1")
