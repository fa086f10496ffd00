#!/usr/bin/python3
"""A transaction should be able to search an index that it has just built, at its own snapshot.

On the stand-in, a REPEATABLE READ transaction gets 40001 instead, if the table was written between its snapshot and its build.
"""
import psycopg
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    db.execute("INSERT INTO t VALUES (1, 'x')")
    builder = c.connect()
    builder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    builder.execute("SELECT count(*) FROM t")
    db.execute("INSERT INTO t VALUES (2, 'x')")
    builder.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "keyword"}}}}')""")
    try:
        response = builder.execute("SELECT snapdex.search('t', '{}')").fetchone()[0]
    except psycopg.errors.SerializationFailure as error:
        raise AssertionError(f"the builder's search gets 40001: {str(error).splitlines()[0]}") from None
    keys = [hit["_id"] for hit in response["hits"]["hits"]]
    assert keys == ["1"], f"the builder's snapshot has only row 1, and its search finds {keys}"


run(check, "--nodes", "1")
