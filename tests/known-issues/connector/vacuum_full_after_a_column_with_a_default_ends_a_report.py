"""With the connector, the first VACUUM FULL after a column was added with a default has a REPEATABLE READ report's searches refused.

CONTROL=1 has the column in CREATE TABLE.
"""
import psycopg

from connector_support import CONTROL, create_index, run, search


def check(c):
    db, report = c.connect(), c.connect()
    db.execute(f"CREATE EXTENSION IF NOT EXISTS dblink; CREATE TABLE t (id int PRIMARY KEY, title text{', stock int' * CONTROL}); INSERT INTO t VALUES (1)")
    db.execute("ALTER TABLE t ADD IF NOT EXISTS stock int DEFAULT 0")
    create_index(db, "t")
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("VACUUM FULL t")
    try:
        search(report, "t", {})
    except psycopg.Error as error:
        raise AssertionError(f"{error.sqlstate}: {error.diag.message_primary}")


run(check)
