"""Buckets of an enum that tie are ordered by their text, so a facet that is cut off has other values than SQL's.

The labels are "small" and then "large", and each has one row. A `terms` asks for one bucket.
Expected: "small", as by `ORDER BY count(*) DESC, size`, or a refusal.
Got: "large".
CONTROL=1 declares the labels in the order of their text.
"""
from connector_support import CONTROL, search, value
from harness import run
from operations_support import call, keywords


def check(c):
    db = c.connect()
    labels = "'large', 'small'" if CONTROL else "'small', 'large'"
    db.execute(f"CREATE TYPE size AS ENUM ({labels}); CREATE TABLE t (id int PRIMARY KEY, size size); INSERT INTO t VALUES (1, 'small'), (2, 'large')")
    call(db, "create_index", "t", keywords("size"))
    try:
        [bucket] = search(db, "t", {"size": 0, "aggs": {"top": {"terms": {"field": "size", "size": 1}}}})["aggregations"]["top"]["buckets"]
    except db.DataError:
        return
    first = value(db, "SELECT size FROM t GROUP BY size ORDER BY count(*) DESC, size LIMIT 1")
    assert bucket["key"] == first, f"SQL's first group is {first}, and the search's is {bucket['key']}"


run(check, "--postgres", "--nodes", "1")
