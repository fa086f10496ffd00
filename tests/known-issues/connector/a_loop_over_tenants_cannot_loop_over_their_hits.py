"""With the connector, a transaction that visits each tenant's schema cannot loop over the second one's hits.

It has locked another indexed table of that name, and PostgreSQL does not show under which path a loop began. CONTROL=1 gives the schema's name.
"""
import json

import psycopg

from connector_support import CONTROL, create_index, run


def check(c):
    db = c.connect()
    for schema in "a", "b":
        db.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int PRIMARY KEY)")
        create_index(db, f"{schema}.t", json.dumps({"settings": {"index_name": schema}}))
    db.execute("BEGIN")
    for schema in "a", "b":
        name = f"{schema}.t" if CONTROL else "t"
        db.execute(f"SET LOCAL search_path = {schema}; TABLE t")
        try:
            db.execute(f"DO $$DECLARE it record; BEGIN FOR it IN SELECT * FROM snapdex.hits('{name}', '{{}}') LOOP END LOOP; END$$")
        except psycopg.errors.SnapshotTooOld as refusal:
            raise AssertionError(refusal.diag.message_primary) from None


run(check)
