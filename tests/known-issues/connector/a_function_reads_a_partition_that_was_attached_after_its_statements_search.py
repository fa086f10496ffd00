"""With the connector, a partition is attached after a statement has searched. A STABLE function that the statement then calls has that partition's rows.

The search follows the statement's snapshot, and the function's plan follows the latest catalogues. The connector is not asked again, so it cannot refuse.
CONTROL=1 attaches nothing.
"""
import threading

from connector_support import CONTROL, create_index, run, value
from harness import wait_for


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 (LIKE t); INSERT INTO t1 VALUES (1);
        CREATE FUNCTION rows_of_t() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t; END'""")
    create_index(db, "t")
    db.execute("SELECT pg_advisory_lock(1)")

    def attach():
        wait_for("the reader", lambda: value(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"))
        if not CONTROL:
            db.execute("ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)")
        db.execute("SELECT pg_advisory_unlock(1)")
    threading.Thread(target=attach).start()
    reply, _, rows = reader.execute("SELECT snapdex.search('t', '{}'), pg_advisory_lock(1), rows_of_t()").fetchone()
    assert len(reply["hits"]["hits"]) == rows, "one statement's search lacks a row that its function counts"


run(check)
