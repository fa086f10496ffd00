"""The planner computes the body of `snapdex.hits` to estimate its rows, so a call that is guarded fails its statement.

Steps: a view lists the rows that match the session's search, or all rows if it has none. The search is in a setting.
A session without that setting selects from the view. (CONTROL=1 has a search.)
Expected: all the rows, since the call is never made.
Got: 42704, "unrecognized configuration parameter", before the statement begins.
"""
import os

import psycopg

from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1), (2)")
    c.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"id": {"type": "long"}}}}')""")
    db.execute("""CREATE VIEW shown AS SELECT * FROM t WHERE CASE WHEN current_setting('shop.search', true) IS NULL THEN true
        ELSE id IN (SELECT key::bigint FROM snapdex.hits('t', current_setting('shop.search'))) END""")
    if os.environ.get("CONTROL") == "1":
        db.execute("SET shop.search = '{}'")
    try:
        outcome = db.execute("SELECT count(*) FROM shown").fetchone()[0]
    except psycopg.Error as error:
        outcome = f"{error.sqlstate} {error.diag.message_primary}"
    assert outcome == 2, f"the view has two rows, and gave {outcome}"


run(check, "--postgres", "--nodes", "1")
