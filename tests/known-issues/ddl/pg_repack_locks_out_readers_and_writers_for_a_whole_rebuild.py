"""`pg_repack` locks out a table's readers and writers for a whole rebuild of its index.

Steps: index a table of a million listings. Run Debian's `pg_repack` on it, while one client reads a row by its key and
another updates one, both in plain SQL.

Expected: they wait for an instant at the swap, as without an index. That is the reason to use `pg_repack`. The index
follows, or is stale as the manual says, or `pg_repack` is refused before it has locked anything for long.
Got: the index was rebuilt inside the swap, under its ACCESS EXCLUSIVE lock, so every read and write of the
table waited for the whole build. The wait grows with the table, and each view's index on that table adds its own.

CONTROL=1 leaves out the index.
"""
import os
import threading
import time

from harness import run
from repack_support import load_repack, repack

LIMIT = 1.5


def check(c):
    db = c.connect()
    load_repack(db)
    db.execute("""CREATE TABLE listings (id bigint PRIMARY KEY, title text, notes text, price int);
        INSERT INTO listings SELECT n, 'oak lamp ' || n, 'ships fast, in great condition, code ' || md5(n::text), n % 900
        FROM generate_series(1, 1000000) n""")
    if not os.environ.get("CONTROL"):
        db.execute("SELECT snapdex.create_index('listings')")
    longest, done = {}, threading.Event()

    def client(kind, statement):
        with c.connect() as session:
            while not done.wait(.02):
                start = time.monotonic()
                session.execute(statement)
                longest[kind] = max(longest.get(kind, 0), time.monotonic() - start)

    clients = [threading.Thread(target=client, args=it) for it in [
        ("a read", "SELECT price FROM listings WHERE id = 1"), ("a write", "UPDATE listings SET price = price + 1 WHERE id = 2")]]
    for thread in clients:
        thread.start()
    time.sleep(1)
    result = repack(c, "listings")
    done.set()
    for thread in clients:
        thread.join()
    waits = ", ".join(f"{kind} waited {seconds:.1f} s" for kind, seconds in longest.items())
    print(f"pg_repack exited with {result.returncode}; {waits}")
    assert max(longest.values()) < LIMIT, f"during pg_repack, {waits}"


run(check, "--postgres")
