"""With the connector, one UPDATE by two searches is refused for the rows that it has changed itself, which no search of it sees.

Steps: the first statement of a transaction is `UPDATE … WHERE id IN (hits of lamps) OR id IN (hits of desks)`, which is the Django
example's `(matching(a) | matching(b)).update(…)`. The table begins with 25,000 lamps. (CONTROL=1 names the desks first.)
Expected: 26,000 rows are changed, as with the extension.
Got: 53000, "this transaction has changed more than 20000 rows …; commit first". There is nothing to commit, and each retry fails.
"""
import json

import psycopg

from connector_support import CONTROL, body, create_index, run

HITS = "id IN (SELECT key::int FROM snapdex.hits('t', %s))"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, title text, price int)")
    db.execute("INSERT INTO t SELECT i, CASE WHEN i <= 25000 THEN 'lamp' ELSE 'desk' END, 10 FROM generate_series(1, 26000) i")
    create_index(db, "t", body({"number_of_replicas": 0}, title="text"))
    bodies = [json.dumps({"query": {"match": {"title": it}}}) for it in (["desk", "lamp"] if CONTROL else ["lamp", "desk"])]
    try:
        changed = db.execute(f"UPDATE t SET price = 9 WHERE {HITS} OR {HITS}", bodies).rowcount
    except psycopg.errors.InsufficientResources as error:
        raise AssertionError(f"a transaction's first statement got 53000: {error.diag.message_primary}") from None
    assert changed == 26000, f"{changed} rows were changed"


run(check, "--nodes", "1")
