"""On PostgreSQL 15.20, a change of type of a column that the index does not read makes the index stale.

Steps: a report is open, and has not used the table yet. An unmapped varchar(5) column, which comes before a mapped one, is
widened. That rewrites no row. (CONTROL=1 puts the column last.)
Expected: no rebuild, and the report's search is answered.
Got: the index is stale and is rebuilt, and the report gets 42P01. That release of PostgreSQL writes the option pg_attver to
the row of pg_attribute of the altered column and of every later one, so their xmins change.
"""
import time

import psycopg

from connector_support import CONTROL, answer, body, builds, create_index, run, search


def check(c):
    db, report = c.connect(), c.connect()
    columns = "price int, note varchar(5)" if CONTROL else "note varchar(5), price int"
    db.execute(f"CREATE TABLE t (id int PRIMARY KEY, {columns}); INSERT INTO t (id, price) VALUES (1, 1)")
    create_index(db, "t", body({"number_of_replicas": 0}, price="integer"))
    time.sleep(1)
    before = builds(c)
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("ALTER TABLE t ALTER note TYPE varchar(9)")
    time.sleep(3)
    assert answer(c, "t")
    try:
        outcome = search(report, "t", {})["hits"]["total"]["value"]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
    assert (builds(c) - before, outcome) == (0, 1), f"the index was rebuilt {builds(c) - before} times, and the report got {outcome}"


run(check, "--nodes", "1")
