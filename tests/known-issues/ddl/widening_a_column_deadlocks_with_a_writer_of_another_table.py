"""A migration that touches one table, and rebuilds nothing, deadlocks with a writer of another table of the same view.

1. An indexed view joins `items` to `brands`. A writer inserts an item.
2. A migration adds a column to `brands`. The writer reads `brands`, and waits.
3. The migration widens a varchar of `brands` that the view does not use. (CONTROL=1 gives it a default instead.)

Expected: both commit, as they do without an index.
Got: 40P01. Every ALTER COLUMN TYPE now locks all the view's tables against writers, whether or not it causes a rebuild.
"""
import time

import psycopg

from harness import run
from known_support import CONTROL, in_background


def check(c):
    migration, writer = c.connect(), c.connect()
    migration.execute("""
        CREATE TABLE brands (id int PRIMARY KEY, name text, note varchar(10));
        CREATE TABLE items (id int PRIMARY KEY, brand int);
        CREATE VIEW v AS SELECT items.id, name FROM items LEFT JOIN brands ON brands.id = brand""")
    migration.execute("SELECT snapdex.create_index('v')")
    writer.execute("BEGIN; INSERT INTO items VALUES (1, 1)")
    migration.execute("BEGIN; ALTER TABLE brands ADD country text")
    written = in_background(lambda: writer.execute("TABLE brands; COMMIT"))
    time.sleep(.3)
    change = "SET DEFAULT ''" if CONTROL else "TYPE varchar(20)"
    try:
        migration.execute(f"ALTER TABLE brands ALTER note {change}; COMMIT")
        written.result(30)
    except psycopg.errors.DeadlockDetected:
        raise AssertionError("the writer and the migration deadlocked")


run(check, "--postgres")
