"""`ids` finds nothing for an unmapped char(n), inet or citext key that is spelt as SQL gives it, so a DELETE removes the rows to keep.

Steps: a table of three rows for each type of key. The application names two rows to keep, and deletes the others by
snapdex.hits with `must_not: ids`. It spells a char(8) as the driver has just returned it, an inet as `key::text` gives it, and
a citext in lower case. SQL's `=` finds all of those, and so does `ids` if the key's column is mapped. (CONTROL=1 sends each hit's own `_id`.)
Expected: one row is deleted, or the search is refused.
Got: all three are deleted, with no error.
"""
import json
import os

from harness import run

CONTROL = os.environ.get("CONTROL") == "1"
KEYS = {
    "char(8)": (["AB1", "AB2", "AB3"], "k"),
    "inet": (["10.0.0.1", "10.0.0.2", "10.0.0.3"], "k::text"),
    "citext": (["Ann@x", "Bob@x", "Cy@x"], "lower(k::text)"),
}
INDEX = {"settings": {"number_of_replicas": 0}, "mappings": {"collation": "C", "properties": {}}}


def check(c):
    db = c.connect()
    db.execute("CREATE EXTENSION citext")
    wrong = {}
    for number, (kind, (keys, spelling)) in enumerate(KEYS.items()):
        table = f"t{number}"
        db.execute(f"CREATE TABLE {table} (k {kind} PRIMARY KEY)")
        db.execute(f"INSERT INTO {table} SELECT unnest(%s::text[])::{kind}", [keys])
        db.execute("SELECT snapdex.create_index(%s, %s)", [table, json.dumps(INDEX)])
        kept = keys[:2] if CONTROL else [it for [it] in db.execute(f"SELECT {spelling} FROM {table} ORDER BY k LIMIT 2")]
        in_sql = db.execute(f"SELECT count(*) FROM {table} WHERE k <> ALL (%s::text[]::{kind}[])", [kept]).fetchone()[0]
        body = json.dumps({"query": {"bool": {"must_not": {"ids": {"values": kept}}}}})
        deleted = db.execute(f"DELETE FROM {table} WHERE k IN (SELECT key::{kind} FROM snapdex.hits(%s, %s))", [table, body]).rowcount
        print(kind, kept, "SQL would delete", in_sql, "and the search deleted", deleted)
        if deleted != in_sql:
            wrong[kind] = deleted
    assert not wrong, f"one row of three was to go, and these many went: {wrong}"


run(check, "--postgres", "--nodes", "1")
