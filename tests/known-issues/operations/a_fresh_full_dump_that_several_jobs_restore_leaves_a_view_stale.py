"""A fresh full dump should need no body, however many jobs restore it.

A view calls a function whose body has `IN` on a varchar. With RENAMES=1 it calls none, but two overlapping transactions
each rename a column of one of its two tables. A fresh full dump is restored into a new database by `pg_restore -j 2`.
Expected: the index is built by itself.
Got: it stays stale, and rebuild_index asks for a body, since "the view's function has another body" or "the view has another query".
CONTROL=1 uses `=`, or commits the first renaming before the second.
"""
import os

import harness
from operations_support import CONTROL, call, keywords, shell

RENAMES = os.environ.get("RENAMES")


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, state varchar(9), shop int); INSERT INTO t VALUES (1, 'live', 1)")
    db.execute("CREATE TABLE shops (id int PRIMARY KEY, name text); INSERT INTO shops VALUES (1, 'a')")
    body = "state = 'live'" if CONTROL else "state IN ('live', 'sold')"
    db.execute(f"CREATE FUNCTION is_listed(state varchar) RETURNS bool IMMUTABLE RETURN {body}")
    condition = "" if RENAMES else "WHERE is_listed(state)"
    db.execute(f"CREATE VIEW v AS SELECT t.id, state, name FROM t JOIN shops ON shops.id = shop {condition}")
    call(db, "create_index", "v", keywords("state", "name"))
    if RENAMES:
        first = c.connect()
        first.execute("BEGIN; ALTER TABLE t RENAME state TO status" + ("; COMMIT; BEGIN" if CONTROL else ""))
        db.execute("ALTER TABLE shops RENAME name TO title")
        first.execute("COMMIT")
    db.execute("CREATE DATABASE restored TEMPLATE template0")
    shell(c, "pg_dump -Fc -f full.dump postgres && pg_restore -j 2 -d restored full.dump")
    restored = c.connect(database="restored")
    try:
        harness.wait_for("an answer", lambda: restored.execute("SELECT snapdex.search('v', '{}')"), 15)
    except TimeoutError:
        try:
            restored.execute("SELECT snapdex.rebuild_index('v')")
        except harness.psycopg.Error as error:
            raise AssertionError(error) from None
        raise


harness.run(check, "--postgres", "--nodes", "1")
