#!/usr/bin/python3
"""A REPEATABLE READ transaction inserts a key that was deleted between its snapshot and its build, and then updates its own row.

It sees two rows with that key, and so should its search. That is refused instead, because the update could mean either row.
"""
import psycopg
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("INSERT INTO t VALUES (1, 'old')")
    builder = c.connect()
    builder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    builder.execute("SELECT count(*) FROM t")
    db.execute("DELETE FROM t")
    builder.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    builder.execute("INSERT INTO t VALUES (1, 'new')")
    builder.execute("UPDATE t SET a = 'newer' WHERE a = 'new'")
    try:
        response = builder.execute("SELECT snapdex.search('t', '{}')").fetchone()[0]
    except psycopg.Error as error:
        raise AssertionError(f"the builder's search gets {error.sqlstate}: {str(error).splitlines()[0]}") from None
    found = sorted(hit["_source"]["a"] for hit in response["hits"]["hits"])
    assert found == ["newer", "old"], f"the builder's search finds {found}"


run(check, "--nodes", "1")
