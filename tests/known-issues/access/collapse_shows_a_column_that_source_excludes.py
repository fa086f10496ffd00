"""`collapse` prints a column that `_source` excludes, which `fields` does not. The manual admits this.

Sorts and aggregations show it too, as in OpenSearch. CONTROL=1 asks by `fields`.
"""
from harness import run
from known_support import CONTROL, create_index


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, email text); INSERT INTO t VALUES (1, 'ann@example.org')")
    create_index(db, "t", {"mappings": {"_source": {"excludes": ["email"]}, "properties": {"email": {"type": "keyword"}}}})
    reply = c.http("POST", "/t/_search", {"fields": ["email"]} if CONTROL else {"collapse": {"field": "email"}})[1]
    assert "ann@" not in str(reply), f"the hits are {reply['hits']['hits']}"


run(check, "--postgres")
