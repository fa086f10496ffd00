"""The refusal of a migration advises a needless outage.

Steps: drop a mapped column, and change a mapped `integer` to `numeric(10, 2)`. Both are refused. Then give
`rebuild_index` a mapping that suits the table before and after, and run both again. They succeed, and the index serves
searches throughout.

Expected: the refusals name that way.
Got: they, and the manual, say only "call snapdex.drop_index first, and create it again afterwards". Done as
three statements, that discards the definition, and a shop gets 404 until the new build ends. Done in one
transaction, it locks out the table's readers and writers for the whole build.

CONTROL=1 rebuilds first, so that nothing is refused.
"""
import os

import psycopg

from harness import run

MIGRATIONS = ["ALTER TABLE items DROP COLUMN colour", "ALTER TABLE items ALTER COLUMN price TYPE numeric(10, 2)"]


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE items (id bigint PRIMARY KEY, title text, colour text, price integer);
        INSERT INTO items VALUES (1, 'lamp', 'red', 10)""")
    db.execute("SELECT snapdex.create_index('items')")
    refusals = {}
    for migration in MIGRATIONS:
        try:
            if not os.environ.get("CONTROL"):
                db.execute(migration)
                continue
        except psycopg.errors.FeatureNotSupported as error:
            refusals[migration] = str(error)
        refusals.setdefault(migration, "")
    db.execute("""SELECT snapdex.rebuild_index('items',
        '{"mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "double"}}}}')""")
    for migration in refusals:
        db.execute(migration)
        if c.http("GET", "/items/_count")[1].get("count") != 1:
            raise RuntimeError("the index does not answer")
    wrong = [text for text in refusals.values() if "drop_index" in text and "rebuild_index" not in text]
    assert not wrong, f"rebuild_index avoids the outage, but the advice is: {wrong}"


run(check, "--postgres")
