"""Naming an `ids` query makes a search with `top_hits` 60 to 100 times slower, so that it can time out.

Steps: of 200,000 rows, search for 20,000 by their ids, and ask for the best hit of each of their 2,000 brands. Do that once
as it is, and once with a `_name` on the `ids`. A `hybrid` or a `rescore` with a long window does the same with no name.
Expected: the same hits with `matched_queries`, in about the same time.
Got: 0.1 s without the name. With it, 4 to 7 s, or 503 after 10 s. Each bucket looks up all the ids again.
CONTROL=1 leaves the name out both times.
"""
import os
import time

from harness import run


def check(c):
    c.execute("CREATE TABLE t (id text PRIMARY KEY, brand int)")
    c.execute("INSERT INTO t SELECT 'sku-' || i, i / 10 % 2000 FROM generate_series(0, 199999) i")
    c.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"brand": {"type": "integer"}}}}')""")

    def search(name):
        query = {"bool": {"filter": {"ids": {"values": [f"sku-{n}" for n in range(0, 200000, 10)], **name}}}}
        aggs = {"brands": {"terms": {"field": "brand", "size": 2000}, "aggs": {"best": {"top_hits": {"size": 1}}}}}
        began = time.monotonic()
        return c.http("POST", "/t/_search", {"size": 0, "query": query, "aggs": aggs})[0], time.monotonic() - began

    status, plain = search({})
    if status != 200:
        raise RuntimeError(f"the plain search got {status}")
    status, named = search({} if os.environ.get("CONTROL") else {"_name": "saved"})
    assert status == 200 and named < 1 + 10 * plain, f"the search took {plain:.2f} s, and with a _name it got {status} after {named:.1f} s"


run(check, "--nodes", "1", "--postgres")
