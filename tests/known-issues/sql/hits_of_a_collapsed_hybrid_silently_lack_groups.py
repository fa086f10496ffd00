"""snapdex.hits with no `size` silently leaves out groups of a `hybrid` with `collapse`.

Steps: 15,000 listings of 150 sellers all match. The body has no `size` and no `pagination_depth`, and collapses by seller.
(CONTROL=1 has the clause by itself, without the `hybrid` around it.)
Expected: 150 rows, or the refusal that the same `hybrid` gets without `collapse`.
Got: 100 rows, with no error. The depth is the size of the first page, which the caller never chose.
"""
import json
import os

import psycopg

from harness import run

CONTROL = os.environ.get("CONTROL") == "1"
LAMPS = {"match": {"title": "lamp"}}
INDEX = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"title": {"type": "text"}, "seller": {"type": "long"}}}}


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, title text, seller int)")
    db.execute("INSERT INTO t SELECT i, 'lamp', i / 100 FROM generate_series(0, 14999) i")
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps(INDEX)])
    body = {"query": LAMPS if CONTROL else {"hybrid": {"queries": [LAMPS]}}, "collapse": {"field": "seller"}}
    try:
        groups = db.execute("SELECT count(*) FROM snapdex.hits('t', %s)", [json.dumps(body)]).fetchone()[0]
    except psycopg.errors.InvalidParameterValue:
        return
    assert groups == 150, f"150 sellers have a match, and snapdex.hits gave {groups}"


run(check, "--postgres", "--nodes", "1")
