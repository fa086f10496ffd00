"""Two searches in one statement take minutes after a bulk load, until the table is analysed.

Steps: a table is analysed while it has 100 rows. A transaction loads 60,000, and counts those that match two searches,
as Django's `matching(a).matching(b).count()` does.

Expected: it takes a moment, as it does with two plain subqueries, whose estimates grow with the table's pages.
Got: it runs until it is cancelled after 30 s. Each search is expected to give one row, so every hit of one
is compared with every hit of the other.

CONTROL=1 analyses the table after the load.
"""
import json
import os

import psycopg

from harness import run

KEYS = "(SELECT key::bigint FROM snapdex.hits('t', %s))"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, title text, n int); INSERT INTO t SELECT n, 'lamp', n % 2 FROM generate_series(1, 100) n")
    db.execute("SELECT snapdex.create_index('t')")
    db.execute("ANALYZE t")
    db.execute("BEGIN; INSERT INTO t SELECT n, 'lamp', n % 2 FROM generate_series(101, 60000) n")
    if os.environ.get("CONTROL"):
        db.execute("ANALYZE t")
    db.execute("SET statement_timeout = '30s'")
    db.execute("SELECT count(*) FROM t WHERE id IN (SELECT id FROM t WHERE title = 'lamp') AND id IN (SELECT id FROM t WHERE n = 1)")
    bodies = [json.dumps({"query": it}) for it in [{"match": {"title": "lamp"}}, {"term": {"n": 1}}]]
    try:
        count = db.execute(f"SELECT count(*) FROM t WHERE id IN {KEYS} AND id IN {KEYS}", bodies).fetchone()[0]
    except psycopg.errors.QueryCanceled:
        raise AssertionError("counting the rows that match two searches takes over 30 s, in a table of 60,000") from None
    assert count == 30000, f"it counts {count} of 30000 rows"


run(check, "--postgres", "--nodes", "1")
