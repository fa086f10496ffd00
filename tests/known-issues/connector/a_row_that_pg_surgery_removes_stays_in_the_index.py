"""With the connector, a row that `pg_surgery` removes stays in the index.

A superuser calls `heap_force_kill` on one row of two.
Expected: searches count one row, or are refused.
Got: they count two.
CONTROL=1 deletes the row.
"""
from connector_support import CONTROL, await_upkeep, create_index, run, session
from operations_support import first_count


def check(c):
    db, administrator = c.connect(), session(c, c.stores[0], "administrator")
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    create_index(db, "t")
    administrator.execute("CREATE EXTENSION pg_surgery")
    administrator.execute("DELETE FROM t WHERE id = 1" if CONTROL else "SELECT heap_force_kill('t', ARRAY['(0,1)'::tid])")
    await_upkeep()
    assert first_count(c, "t") != 2, "the table has one row, and a search counts two"


run(check, "--nodes", "1")
