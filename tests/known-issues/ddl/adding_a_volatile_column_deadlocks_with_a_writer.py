"""ADD COLUMN with a volatile default rewrites a view's table, and its rebuild deadlocks with a writer of the other table.

The rewrite is not foreseen, so the command has locked its table before it waits for that writer.
CONTROL=1 rewrites the table by changing a type.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import run, wait_for
from known_support import CONTROL


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY, n int)")
    db.execute("CREATE VIEW v AS SELECT a.id FROM a JOIN b ON b.id = a.id; SELECT snapdex.create_index('v')")
    writer.execute("BEGIN; INSERT INTO a VALUES (1)")
    pool = ThreadPoolExecutor()
    migration = pool.submit(db.execute, "ALTER TABLE b " + ("ALTER n TYPE bigint" if CONTROL else "ADD lot float8 DEFAULT random()"))
    wait_for("it to wait", lambda: c.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    write = pool.submit(writer.execute, "INSERT INTO b VALUES (1); COMMIT")
    failure = write.exception() or migration.exception()
    assert not failure, f"one of the two failed with {failure.sqlstate}"


run(check, "--postgres", "--nodes", "1")
