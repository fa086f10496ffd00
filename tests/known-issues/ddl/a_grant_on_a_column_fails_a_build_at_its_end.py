"""An open `GRANT` on a column fails a build at its end.

Steps: a transaction grants a role one column of a table, and commits three seconds later. Meanwhile the table is indexed.

Expected: the build succeeds, as `CREATE INDEX` does. It may wait for that commit.
Got: it does all its work, waits, and then fails with XX000, "tuple concurrently updated". The grant and the
column's mark are in one row of `pg_attribute`.

CONTROL=1 commits the grant first.
"""
import os
import threading

import psycopg

from harness import run


def check(c):
    db, granter = c.connect(), c.connect()
    db.execute("CREATE ROLE analyst; CREATE TABLE t (id bigint PRIMARY KEY, title text); INSERT INTO t VALUES (1, 'lamp')")
    granter.execute("BEGIN; GRANT SELECT (title) ON t TO analyst")
    commit = threading.Timer(3, lambda: granter.execute("COMMIT"))
    commit.start()
    if os.environ.get("CONTROL"):
        commit.join()
    try:
        db.execute("SELECT snapdex.create_index('t')")
    except psycopg.errors.InternalError_ as error:
        raise AssertionError(f"create_index fails with {error.sqlstate}: {error}") from None


run(check, "--postgres", "--nodes", "1")
