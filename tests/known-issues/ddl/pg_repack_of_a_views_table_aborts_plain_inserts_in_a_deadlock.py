"""`pg_repack` of a view's table aborts plain inserts into another of its tables, in a deadlock.

Steps: `listings` has a foreign key to `sellers`, and a view that joins them is indexed. Four clients insert listings,
one statement to a transaction. Run Debian's `pg_repack` on the small table `sellers`, up to five times.

Expected: no insert fails, as without the index, and `pg_repack` succeeds or is refused clearly.
Got: inserts failed with 40P01, and then `pg_repack` lost a deadlock too.
The swap holds `sellers` exclusively, and the rebuild inside it then waits for
the writers of `listings`, whose checks of the foreign key wait for `sellers`.

CONTROL=1 leaves out the index.
"""
import os
import threading
import time

import psycopg

from harness import run
from repack_support import load_repack, repack


def check(c):
    db = c.connect()
    load_repack(db)
    db.execute("""CREATE TABLE sellers (id int PRIMARY KEY, name text);
        INSERT INTO sellers SELECT n, 'shop ' || n FROM generate_series(1, 100) n;
        CREATE TABLE listings (id bigserial PRIMARY KEY, seller_id int REFERENCES sellers, title text);
        CREATE VIEW catalogue AS SELECT l.id, l.title, s.name FROM listings l JOIN sellers s ON s.id = l.seller_id""")
    if not os.environ.get("CONTROL"):
        db.execute("SELECT snapdex.create_index('catalogue')")
    failures, done = [], threading.Event()

    def client():
        with c.connect() as session:
            while not done.wait(.005):
                try:
                    session.execute("INSERT INTO listings (seller_id, title) VALUES (1, 'lamp')")
                except psycopg.Error as error:
                    failures.append(f"an insert got {error.sqlstate}")

    clients = [threading.Thread(target=client, daemon=True) for _ in range(4)]
    for thread in clients:
        thread.start()
    for attempt in range(1, 6):
        time.sleep(.5)
        if "deadlock" in repack(c, "sellers").stderr:
            failures.append("pg_repack ended in a deadlock")
        if failures:
            break
    done.set()
    for thread in clients:
        thread.join()
    assert not failures, f"in run {attempt} of pg_repack: {', '.join(failures)}"


run(check, "--postgres")
