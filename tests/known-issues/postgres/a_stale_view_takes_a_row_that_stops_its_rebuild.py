"""While a view's index is stale, a row on which the view's expression fails is accepted. No rebuild then succeeds."""
from contextlib import suppress

import psycopg
from harness import run


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE s (id bigint PRIMARY KEY, code bigint); CREATE UNIQUE INDEX code ON s (code);
        CREATE TABLE t (id bigint PRIMARY KEY, a bigint);
        CREATE VIEW v AS SELECT t.id, 1 / a AS b, s.id AS c FROM t LEFT JOIN s ON code = a; SELECT snapdex.create_index('v')""")
    db.execute("DROP INDEX CONCURRENTLY code")
    with suppress(psycopg.errors.DivisionByZero):
        db.execute("INSERT INTO t VALUES (1, 0)")
    try:
        db.execute("CREATE UNIQUE INDEX code ON s (code); SELECT snapdex.rebuild_index('v')")
    except psycopg.errors.DivisionByZero:
        raise AssertionError("the row was accepted, and the rebuild fails on it") from None


run(check, "--postgres", "--nodes", "1")
