"""With the connector, a row that another extension's C code removes stays in the index, under green health.

Steps: pg_surgery's heap_force_kill removes a row. (CONTROL=1 deletes it.)
Expected: searches lack the row, or are refused.
Got: they find it.
"""
import harness
from connector_support import CONTROL, answer, session, value


def check(c):
    db, superuser = c.connect(), session(c, c.stores[0], "administrator")
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    db.execute("SELECT snapdex.create_index('t')")
    answer(c, "t")
    superuser.execute("CREATE EXTENSION pg_surgery")
    superuser.execute("DELETE FROM t WHERE id = 1" if CONTROL else "SELECT heap_force_kill('t', ARRAY['(0,1)'::tid])")
    rows, reply = value(db, "SELECT count(*) FROM t"), answer(c, "t", seconds=5)
    assert not reply or len(reply["hits"]["hits"]) == rows, "a search finds the row that was removed"


harness.run(check, "--managed")
