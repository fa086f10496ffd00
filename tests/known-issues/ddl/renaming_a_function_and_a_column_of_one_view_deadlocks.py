"""Two migrations that PostgreSQL, and cb9dfb1e, run side by side.

One transaction renames a function that an indexed view calls. Another renames a column of the view's table. The first then reads that table.
Expected: both commit.
Got: the second waits for the index's row while it holds ACCESS EXCLUSIVE on the table, so all its readers wait, and one of the two gets 40P01.
CONTROL=1 gives the view no index.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from operations_support import CONTROL, call, keywords


def check(c):
    first, second = c.connect(), c.connect()
    first.execute("CREATE TABLE t (id int PRIMARY KEY, note text); CREATE FUNCTION plain(text) RETURNS text IMMUTABLE RETURN lower($1)")
    first.execute("CREATE VIEW v AS SELECT id, plain(note) AS words FROM t")
    if not CONTROL:
        call(first, "create_index", "v", keywords("words"))
    first.execute("BEGIN; ALTER FUNCTION plain RENAME TO folded")
    with ThreadPoolExecutor() as pool:
        renaming = pool.submit(second.execute, "ALTER TABLE t RENAME note TO remark")
        time.sleep(2)
        reading = pool.submit(first.execute, "SELECT count(*) FROM t; COMMIT")
        errors = [it.exception() for it in (renaming, reading)]
    assert not any(errors), errors


harness.run(check, "--postgres", "--nodes", "1")
