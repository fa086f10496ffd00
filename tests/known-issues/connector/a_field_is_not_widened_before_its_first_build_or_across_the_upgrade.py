"""With the connector, `integer` to `bigint` still leaves an index stale for good, if it comes before the first build has read the table.

Steps: replay two migrations on a new database: create_index, then ALTER TYPE. CONTROL=1 waits for the index in between.
UPGRADE=1 alters a built index's column under 0a4003d0, and upgrades. EXTENSION=1 uses the extension.
"""
import os

from connector_support import CONTROL, body
from harness import wait_for
from names_support import run, upgrade_connector
from operations_support import first_count, health

UPGRADE, EXTENSION = (bool(os.environ.get(it)) for it in ("UPGRADE", "EXTENSION"))


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)")
    if not (CONTROL or UPGRADE or EXTENSION):
        db.execute("BEGIN")  # So no build can come in between.
    db.execute("SELECT snapdex.create_index('t', %s)", [body(n="integer")])
    if CONTROL or UPGRADE:
        wait_for("the index", lambda: first_count(c, "t") == 1)
    if UPGRADE and CONTROL:
        upgrade_connector(c)
        first_count(c, "t")
    db.execute("ALTER TABLE t ALTER n TYPE bigint")
    db.commit()
    if UPGRADE and not CONTROL:
        first_count(c, "t", 2)
        upgrade_connector(c)
    count = first_count(c, "t", 15)
    assert count == 1, f"a search gets {count[:3]}: {health(c)}"


run(check, "--postgres" if EXTENSION else "--managed", released=UPGRADE)
