"""A view is replaced while its index is stale. A row on which its new expression fails is accepted, and no rebuild then succeeds.

CONTROL=1 replaces it first.
"""
from contextlib import suppress

from psycopg.errors import DivisionByZero

from harness import run
from known_support import CONTROL


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, a int); CREATE VIEW v AS TABLE t; SELECT snapdex.create_index('v')")
    replace = "CREATE OR REPLACE VIEW v AS SELECT id, 1 / a AS a FROM t"
    if CONTROL:
        db.execute(replace)
    with c.stopped(*c.nodes):
        db.execute("SELECT snapdex.suspend_index('v')")
        if not CONTROL:
            db.execute(replace)
        with suppress(DivisionByZero):
            db.execute("INSERT INTO t VALUES (1, 0)")
            raise AssertionError("the row was accepted")


run(check, "--postgres", "--nodes", "1")
