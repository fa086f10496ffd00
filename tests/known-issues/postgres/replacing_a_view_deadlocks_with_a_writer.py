"""CREATE OR REPLACE of an indexed view waits for an open writer with the view locked. The writer then reads the view."""
from concurrent.futures import ThreadPoolExecutor

from harness import run, wait_for
from psycopg.errors import DeadlockDetected


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); CREATE VIEW v AS TABLE t; SELECT snapdex.create_index('v')")
    writer = c.connect()
    writer.execute("BEGIN; INSERT INTO t VALUES (1, 'x')")
    replacing = ThreadPoolExecutor().submit(db.execute, "CREATE OR REPLACE VIEW v AS SELECT id, upper(a) AS a FROM t")
    wait_for("it to wait", lambda: c.execute("SELECT 1 FROM pg_locks WHERE NOT granted"))
    try:
        writer.execute("TABLE v; COMMIT")
        replacing.result()
    except DeadlockDetected:
        raise AssertionError("one of the two failed with 40P01") from None


run(check, "--postgres", "--nodes", "1")
