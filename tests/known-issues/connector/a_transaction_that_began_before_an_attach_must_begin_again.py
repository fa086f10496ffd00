"""With the connector, a transaction begins, a partition is attached, and only then the transaction reads the table. Its search gets 72000.

The connector cannot tell when the table was locked, and so whether the transaction's plans are from before the change.
CONTROL=1 begins the transaction afterwards.
"""
import psycopg

from connector_support import CONTROL, create_index, run, value
from harness import wait_for

SEARCH = "SELECT snapdex.search('t', '{}')"


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 (LIKE t); INSERT INTO t1 VALUES (1)")
    create_index(db, "t")
    if not CONTROL:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    db.execute("ALTER TABLE t ATTACH PARTITION t1 FOR VALUES IN (1)")
    wait_for("the partition's row", lambda: value(db, SEARCH)["hits"]["hits"])
    if CONTROL:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    reader.execute("SELECT FROM t")
    try:
        reader.execute(SEARCH)
    except psycopg.Error as error:
        raise AssertionError(f"a search at a snapshot from after the change was refused: {error}") from None


run(check)
