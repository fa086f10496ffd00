"""With the connector, a writer that searches beside a rebuild which adds a field gets 22023, which forbids a retry.

Steps: a rebuild adds a field. While it runs, a REPEATABLE READ transaction takes its snapshot. After the rebuild it edits one
row, and searches. (CONTROL=1 leaves the edit out.)
Expected: an answer, or 42P01, after which a client begins again.
Got: 22023, or 400 with a token: "an index cannot hold a row that lacks one of its columns".
"""
import psycopg

from connector_support import CONTROL, body, create_index, run, search


def check(c):
    db, seller = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, price int, stock int); INSERT INTO t SELECT i, i, i FROM generate_series(1, 200000) i")
    create_index(db, "t", body({"number_of_replicas": 0}, price="long"))
    db.execute("SELECT snapdex.rebuild_index('t', %s)", [body(price="long", stock="long")])
    seller.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("SELECT snapdex.wait_for_index('t')")
    if not CONTROL:
        seller.execute("UPDATE t SET price = 0 WHERE id = 1")
    try:
        search(seller, "t", {"size": 0})
    except psycopg.Error as error:
        print(error.sqlstate, error.diag.message_primary)
        assert error.sqlstate in ("42P01", "72000"), f"a valid search got {error.sqlstate}: {error.diag.message_primary}"


run(check, "--nodes", "1")
