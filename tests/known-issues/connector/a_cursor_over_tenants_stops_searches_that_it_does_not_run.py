"""With the connector, a cursor that lists the tenants makes the second tenant's search fail, though that cursor never searches.

It does so if it is WITH HOLD, or if a line of the searching statement begins with FETCH, as `FETCH FIRST 10 ROWS ONLY` may.
Expected: each tenant's hits. CONTROL=1 declares the cursor without HOLD, and writes LIMIT.
"""
import json

import psycopg

from connector_support import CONTROL, create_index, run


def check(c):
    db = c.connect()
    for schema in "a", "b":
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY)")
        create_index(db, f"{schema}.t", json.dumps({"settings": {"index_name": schema}}))
    refused = []
    for hold, limit in [("", "LIMIT 10")] if CONTROL else [("WITH HOLD", "LIMIT 10"), ("", "FETCH FIRST 10 ROWS ONLY")]:
        db.execute(f"BEGIN; DECLARE tenants CURSOR {hold} FOR VALUES ('a'), ('b')")
        try:
            while tenant := db.execute("FETCH tenants").fetchone():
                db.execute("SELECT set_config('search_path', %s, true)", tenant)
                db.execute(f"SELECT * FROM t, snapdex.hits('t', '{{}}')\n{limit}")
        except psycopg.errors.SnapshotTooOld as refusal:
            refused.append(f"{hold or limit}: {refusal.diag.message_primary}")
        db.execute("ROLLBACK")
    assert not refused, "; ".join(refused)


run(check, "--nodes", "1")
