"""CREATE EXTENSION fails in a database with default privileges on schemas, and its hint cannot be followed.

Steps: ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO migrator, as the superuser. Then CREATE EXTENSION snapdex.
Expected: the extension is created, with no right for `migrator` to create in its schema. docs/postgres.md restricts only
a schema that "exists already". A refusal that names the default privileges would do too.
Got: 42501, with "Drop or rename that schema, and create the extension again". There is no such schema, and each attempt fails alike.
CONTROL=1 sets no default privileges.
"""
import os

import psycopg

from harness import run


def check(c):
    c.execute("CREATE DATABASE shop TEMPLATE template0")
    db = c.connect(database="shop")
    db.execute("CREATE ROLE migrator")
    if not os.environ.get("CONTROL"):
        db.execute("ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO migrator")
    try:
        db.execute("CREATE EXTENSION snapdex")
    except psycopg.Error as error:
        advice = f"{error.diag.message_primary}: {error.diag.message_detail or ''} {error.diag.message_hint}"
        [schema] = db.execute("SELECT to_regnamespace('snapdex')").fetchone()
        assert "default" in advice.lower(), f"the schema is {schema}, and the error is: {advice}"
    else:
        [may_create] = db.execute("SELECT has_schema_privilege('migrator', 'snapdex', 'CREATE')").fetchone()
        assert not may_create, "another role may create objects in the extension's schema"


run(check, "--postgres")
