"""A statement searches live.t, two schemas swap their names, and a STABLE function of that statement then counts the other live.t.

Expected: the same count, or a refusal, as with the extension. CONTROL=1 swaps them before the statement.
"""
from concurrent.futures import ThreadPoolExecutor

from connector_support import CONTROL, run, value
from harness import wait_for

SWAP = "ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live; ALTER SCHEMA old RENAME TO next"
BOTH = "SELECT (snapdex.search('live.t', '{}') #>> '{hits,total,value}')::int, pg_advisory_xact_lock(1), counted()"


def check(c):
    db = c.connect()
    db.execute("CREATE EXTENSION IF NOT EXISTS dblink")
    for schema, rows in ("live", 100), ("next", 150):
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY); INSERT INTO {schema}.t SELECT generate_series(1, {rows})")
        db.execute(f"""SELECT snapdex.create_index('{schema}.t', '{{"settings": {{"index_name": "{schema}"}}}}')""")
        db.execute(f"SELECT snapdex.wait_for_index('{schema}.t')")
    db.execute("CREATE TABLE other (id int)")
    db.execute("CREATE FUNCTION counted() RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN PERFORM FROM other; RETURN (SELECT count(*) FROM live.t); END$$")
    if CONTROL:
        db.execute(SWAP)
    db.execute("SELECT pg_advisory_lock(1)")
    reader = c.connect()
    counts = ThreadPoolExecutor().submit(lambda: reader.execute(BOTH).fetchone())
    wait_for("the search", lambda: value(db, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 1) AND NOT granted"))
    if not CONTROL:
        db.execute(SWAP)
    db.execute("SELECT pg_advisory_unlock(1)")
    found, _, in_sql = counts.result()
    assert found == in_sql, f"the search counts {found} rows, and the same statement's function {in_sql}"


run(check)
