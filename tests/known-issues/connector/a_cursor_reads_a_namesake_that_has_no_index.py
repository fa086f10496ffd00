"""With the connector, a cursor that is fetched under another search path reads one schema's table and searches another's.

The table that it reads has no index, and its transaction has used the indexed one too. That looks like a loop beside an audit table.
Expected: the same count, or a refusal. CONTROL=1 does not use the indexed table first.
"""
import psycopg

from connector_support import CONTROL, create_index, run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE SCHEMA acme; CREATE TABLE acme.t (id int)")
    create_index(db, "t")
    db.execute("BEGIN" if CONTROL else "BEGIN; TABLE t")
    db.execute("""SET LOCAL search_path = acme;
        DECLARE c CURSOR FOR SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM snapdex.hits('t', '{}'));
        SET LOCAL search_path = public""")
    try:
        in_sql, found = db.execute("FETCH c").fetchone()
    except psycopg.errors.SnapshotTooOld:
        return
    assert in_sql == found, f"the cursor's SQL counts {in_sql} rows, and its search {found}"


run(check)
