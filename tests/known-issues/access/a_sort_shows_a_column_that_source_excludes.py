"""A column in `_source.excludes` still shows in sorts, aggregations and `collapse`.

The mapping indexes `email` and excludes it from `_source`. A search sorts by it.
Expected: the value is in no response.
Got: each hit has it in `sort`.
CONTROL=1 sorts by another field.
"""
from harness import run
from operations_support import CONTROL, call, keywords


def check(c):
    db, body = c.connect(), keywords("name", "email")
    db.execute("CREATE TABLE t (id int PRIMARY KEY, name text, email text); INSERT INTO t VALUES (1, 'Ann', 'PRIVATE')")
    body["mappings"]["_source"] = {"excludes": ["email"]}
    call(db, "create_index", "t", body)
    _, reply = c.http("POST", "/t/_search", {"sort": ["name" if CONTROL else "email"]})
    assert "PRIVATE" not in str(reply), f"the hits are {reply['hits']['hits']}"


run(check, "--postgres", "--nodes", "1")
