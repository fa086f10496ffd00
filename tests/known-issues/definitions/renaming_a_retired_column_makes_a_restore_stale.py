"""A restore leaves the index stale if a retired column, which it no longer maps, has been renamed again since the dump.

That renaming is not recorded, so the column's first one counts against its successor.
Expected: the index is rebuilt by itself. CONTROL=1 adds a column instead.
"""
import harness
from connector_support import CONTROL, body
from operations_support import first_count, shell


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text, price int); INSERT INTO t VALUES (1)")
    db.execute("SELECT snapdex.create_index('t', %s)", [body(note="text")])
    db.execute("ALTER TABLE t RENAME note TO old_note; ALTER TABLE t ADD note text")
    db.execute("SELECT snapdex.rebuild_index('t', %s)", [body(note="text")])
    harness.wait_for("the index", lambda: first_count(c, "t", 5) == 1)
    shell(c, "pg_dump -Fc -t t -f dump")
    db.execute("ALTER TABLE t ADD later int" if CONTROL else "ALTER TABLE t RENAME old_note TO unused")
    shell(c, "pg_restore -1 --clean -d postgres dump")
    count = first_count(c, "t", 8)
    assert count == 1, f"a search gets {count[:3]}, and `snapdex rebuild` says: {c.cli('rebuild', 't').stderr.strip()}"


harness.run(check, "--postgres", "--nodes", "1")
