"""A statement searches live.t, two schemas swap their names, and a STABLE function of that statement counts the other live.t.

That is refused only if the other has an index too. CONTROL=1 swaps nothing.
"""
import harness
from known_support import *


def check(c):
    db, reader = c.connect(), c.connect()
    for schema, rows in ("live", 100), ("next", 150):
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY); INSERT INTO {schema}.t SELECT generate_series(1, {rows})")
    create_index(db, "live.t", {})
    db.execute("""CREATE TABLE other (id int);
        CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN PERFORM FROM other; RETURN (SELECT count(*) FROM live.t); END$$""")
    db.execute("SELECT pg_advisory_lock(1)")
    statement = "SELECT (snapdex.search('live.t', '{}') #>> '{hits,total,value}')::int, pg_advisory_xact_lock(1), counted()"
    answer = in_background(lambda: reader.execute(statement).fetchone())
    wait_until_blocked(c, reader)
    CONTROL or db.execute("ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live")
    db.execute("SELECT pg_advisory_unlock(1)")
    try:
        found, _, rows = answer.result()
    except psycopg.errors.UndefinedTable:
        return
    assert found == rows, f"one statement's search counts {found} and its SQL {rows}"


harness.run(check, "--postgres", "--nodes", "1")
