"""For a `date` inside JSON, the number 1999 is a year in a row and milliseconds in a request, so one does not find the other.

A row has `{"made": 1999}`, and a `term` asks for that number.
Expected: the row is found.
Got: it is not.
CONTROL=1 asks for the text "1999".
"""
from connector_support import CONTROL, search
from harness import run
from operations_support import call


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY, attrs jsonb); INSERT INTO t VALUES (1, '{"made": 1999}')""")
    call(db, "create_index", "t", {"mappings": {"properties": {"attrs.made": {"type": "date"}}}})
    found = search(db, "t", {"query": {"term": {"attrs.made": "1999" if CONTROL else 1999}}})["hits"]["total"]["value"]
    assert found == 1, "a term of the stored value finds no row"


run(check, "--postgres", "--nodes", "1")
