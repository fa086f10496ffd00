"""With result caches off, a quick search now and then builds the summary of a far commoner term, and so times out.

Steps: of 2,000,000 rows, one in 500 has the tag "rare" and the others "common". Nothing is written. One client repeats one
search for the rare rows with 30 facets, with `?request_cache=false` and a `timeout` of 400 ms. It takes about 10 ms.
Expected: every search is answered.
Got: every 499th gets 503. It has earned the credit for "common", and counts all those rows within its own deadline.
The count never finishes, so this goes on for ever.
CONTROL=1 adds a `restriction` that hides nothing, which turns summaries off.
"""
import os
import time

from harness import run


def check(c):
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, tag text, price int, weight float8)")
    c.execute("""INSERT INTO t SELECT i, CASE WHEN i % 500 = 0 THEN 'rare' ELSE 'common' END, i % 997, sqrt(i)
                 FROM generate_series(1, 2000000) i""")
    c.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_replicas": 0}, "mappings": {"properties": {
        "tag": {"type": "keyword"}, "price": {"type": "integer"}, "weight": {"type": "double"}}}}')""")
    time.sleep(20)  # The build's segments are merged.
    ranges = lambda n: {"field": "price", "ranges": [{"to": 100 + n}, {"from": 100 + n}]}
    aggs = {f"facet{n}": {"range": ranges(n), "aggs": {"weight": {"extended_stats": {"field": "weight"}}}} for n in range(30)}
    body = {"size": 0, "query": {"term": {"tag": "rare"}}, "aggs": aggs, "timeout": "400ms"}
    if os.environ.get("CONTROL"):
        body["restriction"] = {"exists": {"field": "tag"}}
    failed, times = [], []
    for number in range(2100):
        began = time.monotonic()
        status, _ = c.http("POST", "/t/_search?request_cache=false", body)
        times.append(time.monotonic() - began)
        failed += [number] * (status != 200)
    # A busy machine may delay one or two.
    assert len(failed) <= 2, f"the median search took {sorted(times)[1050] * 1000:.0f} ms, but these failed: {failed}"


run(check, "--nodes", "1", "--postgres", env={"SNAPDEX_MEMORY": "512"})
