"""A table that has retired a mapped column, and once dropped another, is stale after its second restore if it has gained a column since.

The first restore moves the retired column, whose renaming then counts against its successor.
Expected: the index is rebuilt by itself. CONTROL=1 never had the dropped column. MANAGED=1 uses the connector.
"""
import os
import time

import harness
from connector_support import CONTROL, body
from operations_support import first_count, shell


def check(c):
    db = c.connect()

    def settle():
        harness.wait_for("the index", lambda: first_count(c, "t", 10) == 1, 10)
        time.sleep(1.5)
    legacy = "" if CONTROL else "legacy int, "
    db.execute(f"CREATE TABLE t (id int PRIMARY KEY, {legacy}a int, b int, note text, c int, d int); ALTER TABLE t DROP IF EXISTS legacy")
    db.execute("INSERT INTO t (id) VALUES (1)")
    db.execute("SELECT snapdex.create_index('t', %s)", [body(note="text")])
    settle()
    db.execute("ALTER TABLE t RENAME note TO old_note; ALTER TABLE t ADD note text, ADD e int, ADD f int, ADD g int")
    db.execute("SELECT snapdex.rebuild_index('t', %s)", [body(note="text")])
    settle()
    shell(c, "pg_dump -Fc -t t -f dump; pg_restore -1 --clean -d postgres dump")
    settle()
    db.execute("ALTER TABLE t ADD later int")
    settle()
    shell(c, "pg_restore -1 --clean -d postgres dump")
    count = first_count(c, "t", 8)
    assert count == 1, f"a search gets {count[:3]}, and `snapdex rebuild` says: {c.cli('rebuild', 't').stderr.strip()}"


harness.run(check, "--managed" if os.environ.get("MANAGED") else "--postgres", "--nodes", "1")
