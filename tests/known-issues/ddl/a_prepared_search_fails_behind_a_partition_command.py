"""A prepared search that waits for a command on a partition fails with 42P01, under READ COMMITTED.

1. A session prepares a statement that counts `t` in SQL and by a search, and runs it once.
2. Another drops a partition, in an open transaction.
3. The statement runs again, and waits. The drop commits.

Expected: the 100 rows that are left, as the same statement gives if it is not prepared.
Got: 42P01.
CONTROL=1 does not prepare the statement.
"""
import time

import psycopg

from harness import run
from known_support import CONTROL, in_background

SEARCH = """SELECT (snapdex.search('t', '{"size": 0}') #>> '{hits,total,value}')::int"""


def check(c):
    admin, reader = c.connect(), c.connect()
    admin.execute("""
        CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE first PARTITION OF t FOR VALUES FROM (1) TO (101);
        CREATE TABLE second PARTITION OF t FOR VALUES FROM (101) TO (201);
        INSERT INTO t SELECT generate_series(1, 150)""")
    admin.execute("SELECT snapdex.create_index('t')")
    both = SEARCH + ", (SELECT count(*) FROM t)"
    reader.execute(f"PREPARE counts AS {both}")
    count = lambda: reader.execute(both if CONTROL else "EXECUTE counts").fetchone()
    count()
    admin.execute("BEGIN; DROP TABLE second")
    counts = in_background(count)
    time.sleep(2)
    admin.execute("COMMIT")
    try:
        found, rows = counts.result(30)
    except psycopg.Error as error:
        raise AssertionError(f"the search failed with {error.sqlstate}: {error.diag.message_primary}")
    assert found == rows, f"one statement counts {rows} rows in SQL, and {found} by a search"


run(check, "--postgres")
