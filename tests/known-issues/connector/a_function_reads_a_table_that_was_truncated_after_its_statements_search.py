"""With the connector, a table is truncated after a statement has searched it. A STABLE function that the statement then calls finds it empty.

The search takes no lock on its table, so two tables can also swap their names there. CONTROL=1 truncates nothing.
"""
from concurrent.futures import ThreadPoolExecutor

from connector_support import CONTROL, create_index, run, value
from harness import wait_for

BOTH = "SELECT snapdex.search('t', '{}'), pg_advisory_xact_lock(1), rows_of_t()"


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        CREATE FUNCTION rows_of_t() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM t; END'""")
    create_index(db, "t")
    db.execute("SELECT pg_advisory_lock(1)")
    counts = ThreadPoolExecutor().submit(lambda: reader.execute(BOTH).fetchone())
    wait_for("the search", lambda: value(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 1) AND NOT granted"))
    if not CONTROL:
        db.execute("TRUNCATE t")
    db.execute("SELECT pg_advisory_unlock(1)")
    reply, _, rows = counts.result()
    assert len(reply["hits"]["hits"]) == rows, "one statement's search has a row that its function does not count"


run(check)
