"""With the connector, a cursor that searches through a view reads one schema's table and searches another's, though both have indexes.

The search looks for the word FETCH and a space in its statement, so it misses `cursor_to_xml`, and a quote or comment after that word.
Expected: the same count, or a refusal. CONTROL=1 writes a plain FETCH.
"""
import json

import psycopg

from connector_support import CONTROL, create_index, run

AS_XML = "SELECT (xpath('//in_sql/text()', x))[1]::text, (xpath('//found/text()', x))[1]::text FROM cursor_to_xml('c', 1, false, false, '') x"


def check(c):
    db = c.connect()
    for schema, rows in ("a", 1), ("b", 2):
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY); INSERT INTO {schema}.t SELECT generate_series(1, {rows})")
        create_index(db, f"{schema}.t", json.dumps({"settings": {"index_name": schema}}))
    db.execute("CREATE VIEW b.v AS SELECT (SELECT count(*) FROM b.t) in_sql, (SELECT count(*) FROM snapdex.hits('t', '{}')) found")
    wrong = []
    for fetch in ["FETCH c"] if CONTROL else [AS_XML, 'FETCH"c"', "FETCH/* a comment */ c"]:
        db.execute("BEGIN; SET LOCAL search_path = b; DECLARE c CURSOR FOR TABLE v; SET LOCAL search_path = a")
        try:
            in_sql, found = db.execute(fetch).fetchone()
            wrong += [f"SQL counts {in_sql} and the search {found}"] * (in_sql != found)
        except psycopg.errors.SnapshotTooOld:
            pass
        db.execute("ROLLBACK")
    assert not wrong, "; ".join(wrong)


run(check, "--nodes", "1")
