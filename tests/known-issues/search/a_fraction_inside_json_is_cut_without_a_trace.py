"""A fraction inside JSON is cut to fit a `long`, so a search for the stored value misses the row, and `_ignored` does not list it.

A row has `{"size": 7.5}`, and a `range` asks for sizes above 7.
Expected: the row is found, or `_ignored` shows it.
Got: neither.
CONTROL=1 maps the member as a `double`.
"""
from connector_support import CONTROL, search
from harness import run
from operations_support import call


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY, attrs jsonb); INSERT INTO t VALUES (1, '{"size": 7.5}')""")
    call(db, "create_index", "t", {"mappings": {"properties": {"attrs.size": {"type": "double" if CONTROL else "long"}}}})
    found = search(db, "t", {"query": {"range": {"attrs.size": {"gt": 7}}}})["hits"]["total"]["value"]
    assert found == 1 or "_ignored" in str(search(db, "t", {})), "a size of 7.5 is not above 7, and its hit has no _ignored"


run(check, "--postgres", "--nodes", "1")
