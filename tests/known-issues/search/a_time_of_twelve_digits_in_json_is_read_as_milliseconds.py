"""The text "202703040506" in JSON is read as a day of 1976, in a field whose format has no milliseconds.

The field's format is `date`. One row has a time that is written as yyyyMMddHHmm.
Expected: it is left out, and `_ignored` lists the field.
Got: a search for dates before 2000 finds it.
CONTROL=1 writes it with seconds.
"""
import json

from harness import run
from operations_support import CONTROL, call


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, attrs jsonb)")
    db.execute("INSERT INTO t VALUES (1, %s)", [json.dumps({"at": "20270304050600" if CONTROL else "202703040506"})])
    call(db, "create_index", "t", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"attrs.at": {"type": "date", "format": "date"}}}})
    _, reply = c.http("POST", "/t/_count", {"query": {"range": {"attrs.at": {"lt": "2000-01-01"}}}})
    assert reply["count"] == 0, "a time in 2027 is found before 2000"


run(check, "--postgres", "--nodes", "1")
