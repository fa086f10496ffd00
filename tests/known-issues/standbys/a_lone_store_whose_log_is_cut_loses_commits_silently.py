"""A lone stand-in store whose log has lost its last second serves without those commits, if the node had not heard of them.

Expected: the commits are there, or the loss is reported. The manual excepts this.
CONTROL=1 leaves the log whole.
"""
import time
from pathlib import Path

from harness import run
from known_support import CONTROL, eventually, health


def check(c):
    [store] = c.stores
    c.execute("CREATE TABLE orders (id bigint PRIMARY KEY, note text)")
    db = c.connect()
    time.sleep(2.1)
    with c.stopped(*c.nodes):
        for n in range(50):
            db.execute("INSERT INTO orders VALUES (%s, %s)", [n, f"order number {n:03}"])
        with c.stopped(store):
            newest = max(Path(store["dir"], "log/log").glob("*.raftlog"))
            data = newest.read_bytes()
            if not CONTROL:
                newest.write_bytes(data[:data.index(b"order number 040")].ljust(len(data), b"\0"))
    if eventually(lambda: health(c) == "green", 15):
        [[rows]] = c.execute("SELECT count(*) FROM orders")
        assert rows == 50, f"{50 - rows} acknowledged commits are gone, and health is green"


run(check, "--stores", "1", "--nodes", "1")
