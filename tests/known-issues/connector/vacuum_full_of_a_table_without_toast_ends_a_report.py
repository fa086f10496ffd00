"""With the connector, VACUUM FULL of a partition without a TOAST table has a REPEATABLE READ report's searches refused. CONTROL=1 runs VACUUM."""
import psycopg

from connector_support import CONTROL, create_index, run, search


def check(c):
    db, report = c.connect(), c.connect()
    db.execute("CREATE EXTENSION IF NOT EXISTS dblink; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE a PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)")
    create_index(db, "t")
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("VACUUM a" if CONTROL else "VACUUM FULL a")
    try:
        search(report, "t", {})
    except psycopg.Error as error:
        raise AssertionError(f"{error.sqlstate}: {error.diag.message_primary}")


run(check)
