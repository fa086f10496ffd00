"""A node is drained while one client makes one-row commits. No process fails. Each move should copy its shard once, but some copy it again,
because the log or the feed that follows the first copy is gone by the time it is installed. The low --copy-rate only makes a small shard take
4 s; the manual's advised shard takes 30 s at the default rate. Lost time, not a wrong answer. It shows in most runs, not all.
CONTROL=1 leaves the writes out."""
import os
import random
import threading
import time
from contextlib import suppress

import psycopg

from harness import run

ROWS = 900_000


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, price bigint, title text)")
    db.execute(f"INSERT INTO t SELECT n, n, md5(n::text) FROM generate_series(1, {ROWS}) n")
    db.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_shards": 12}}')""")
    c.wait_green(), c.cli("cleanup"), c.cli("settings", "--copy-rate", "2MiB")

    def write():
        with suppress(psycopg.OperationalError):
            for _ in range(100_000):
                db.execute(f"UPDATE t SET price = price + 1 WHERE id = {random.randrange(ROWS)}")
                time.sleep(.002)
    if not os.environ.get("CONTROL"):
        threading.Thread(target=write, daemon=True).start()
    time.sleep(12)
    began = time.monotonic()
    c.cli("drain", "node-4", timeout=300).check_returncode()
    lines = [line for node in c.nodes for line in c.log(node).splitlines() if ": shard " in line]
    moves, copies = (sum(words in line for line in lines) for words in ("is being copied to", "has installed a peer's checkpoint"))
    story = f"{moves} moves made {copies} copies, and the drain took {time.monotonic() - began:.0f} s"
    print(story)
    assert copies <= moves, story


os.environ.setdefault("SNAPDEX_CORES", "2")
os.environ.setdefault("SNAPDEX_MEMORY", "768")
run(check, "--postgres", "--nodes", "6", "--port", "21000")
