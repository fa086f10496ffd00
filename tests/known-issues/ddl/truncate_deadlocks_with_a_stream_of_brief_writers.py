"""TRUNCATE of a view's table still deadlocks with transactions that last 80 ms, if they use its tables in both orders.

Steps: some clients read `brands` and then insert an item, and others do the reverse. Truncate `brands` three times.
Expected: no deadlock, as without the index (CONTROL=1).
Got: 40P01. Whichever lock the command holds, some client that has the other waits for it.
"""
import time
from threading import Event, Thread

import psycopg

from harness import run
from known_support import CONTROL

STEPS = ["TABLE brands", "SELECT pg_sleep(.08)", "INSERT INTO items (brand) VALUES (1)"]


def check(c):
    db, done, victims = c.connect(), Event(), []
    db.execute("""
        CREATE TABLE brands (id int PRIMARY KEY, name text); CREATE TABLE items (id serial PRIMARY KEY, brand int);
        CREATE VIEW v AS SELECT items.id, name FROM items LEFT JOIN brands ON brands.id = brand""")
    if not CONTROL:
        db.execute("SELECT snapdex.create_index('v')")

    def attempt(session, statement):
        try:
            session.execute(statement)
        except psycopg.errors.DeadlockDetected:
            victims.append(statement)

    def write(steps):
        session = c.connect()
        while not done.is_set() and not victims:
            attempt(session, "; ".join(steps))

    writers = [Thread(target=write, args=[steps]) for steps in [STEPS, STEPS[::-1]] * 2]
    for writer in writers:
        writer.start()
    for _ in range(3):
        time.sleep(.5)
        attempt(db, "TRUNCATE brands")
    done.set()
    for writer in writers:
        writer.join()
    assert not victims, f"these deadlocked: {victims}"


run(check, "--postgres")
