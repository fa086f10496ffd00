"""With the connector, a label is renamed after a statement has searched. The rest of that statement prints the new label.

The search follows the statement's snapshot, and PostgreSQL prints a label by the latest catalogues. The connector is not asked again, so it cannot refuse.
CONTROL=1 renames nothing.
"""
import threading

from connector_support import CONTROL, create_index, run, value
from harness import wait_for


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("CREATE TYPE grade AS ENUM ('old'); CREATE TABLE t (id int PRIMARY KEY, grade grade); INSERT INTO t VALUES (1, 'old'); CREATE TABLE other ()")
    create_index(db, "t")
    db.execute("SELECT pg_advisory_lock(1)")

    def rename():
        wait_for("the reader", lambda: value(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"))
        if not CONTROL:
            db.execute("ALTER TYPE grade RENAME VALUE 'old' TO 'new'")
        db.execute("SELECT pg_advisory_unlock(1)")
    threading.Thread(target=rename).start()
    # A session hears of the renaming when it takes a new lock.
    reply, *_, label = reader.execute("SELECT snapdex.search('t', '{}'), pg_advisory_lock(1), pg_relation_size('other'), (SELECT grade::text FROM t)").fetchone()
    assert reply["hits"]["hits"][0]["_source"]["grade"] == label, "one statement's search and its SQL have different labels"


run(check)
