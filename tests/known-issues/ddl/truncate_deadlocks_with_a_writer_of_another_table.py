"""TRUNCATE of one table of an indexed view deadlocks with an ordinary writer.

Steps: a writer inserts a listing. Another session truncates the variants. The writer inserts a variant, and commits.
CONTROL=1 indexes the two tables, and not the view.
Expected: both succeed, as they do without the view's index.
Got: the TRUNCATE keeps its table locked while its rebuild waits for the writers of the other tables, and one of them gets 40P01.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from views_support import create_index


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("""
        CREATE TABLE listings (id int PRIMARY KEY);
        CREATE TABLE variants (id int PRIMARY KEY, listing_id int);
        CREATE VIEW v AS SELECT id, ARRAY(SELECT id FROM variants WHERE listing_id = l.id) AS variants FROM listings l""")
    for name in ["listings", "variants"] if os.environ.get("CONTROL") else ["v"]:
        create_index(db, name)
    writer.execute("BEGIN; INSERT INTO listings VALUES (1)")
    with ThreadPoolExecutor() as pool:
        truncate = pool.submit(db.execute, "TRUNCATE variants")
        time.sleep(3)
        write = pool.submit(writer.execute, "INSERT INTO variants VALUES (1, 1); COMMIT")
    for who, outcome in ("TRUNCATE", truncate), ("the writer", write):
        assert not outcome.exception(), f"{who} fails with {outcome.exception().sqlstate}"


harness.run(check, "--postgres")
