"""A plain column's value that is no place is left out of its `geo_point`, and `_ignored` does not list it.

A `point` column is a `geo_point`. One row has its latitude and longitude the wrong way round, so that the latitude is 151.
Expected: the write is refused, or `exists` counts the row as SQL's IS NOT NULL does, or `_ignored` shows it.
Got: `exists` misses the row, its hit has no `_ignored`, and a search for `_ignored` is refused.
CONTROL=1 writes the place the right way round.
"""
from harness import run
from operations_support import CONTROL, attempt, call


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, place point)")
    call(db, "create_index", "t", {"mappings": {"properties": {"place": {"type": "geo_point"}}}})
    if attempt(db, f"INSERT INTO t VALUES (1, point({'151.2, -33.9' if CONTROL else '-33.9, 151.2'}))"):
        return
    has_place, is_ignored = (c.http("POST", "/t/_count", {"query": {"exists": {"field": it}}}) for it in ("place", "_ignored"))
    hits = c.http("GET", "/t/_search")[1]
    assert has_place[1].get("count") != 0 or is_ignored[1].get("count") == 1 or "_ignored" in str(hits), \
        f"SQL has a place and exists counts 0; the hit is {hits['hits']['hits']}; exists on _ignored gives {str(is_ignored)[:260]}"


run(check, "--postgres", "--nodes", "1")
