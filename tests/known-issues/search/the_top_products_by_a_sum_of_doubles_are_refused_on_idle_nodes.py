"""The top products by a sum of doubles get 429 on idle nodes, though such a `terms` should be read in pages.

Six idle nodes of 2 GiB have 3 million sales of a million products, in six shards. One search at a time asks for the top 100 products by the sum of a `double`.
Expected: SQL's answer, however slowly.
Got: most get 429: "the request needs at least 182 MiB of memory … try again shortly", while other requests hold nothing.
CONTROL=1 sums the same amounts in a `scaled_float`.
"""
import time

import harness
from operations_support import CONTROL, call


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE t AS SELECT g AS id, abs(hashint4(g)) % 1000000 AS product, (abs(hashint4(-g)) % 100000 / 100.0)::numeric(12, 2) AS amount
        FROM generate_series(1, 3000000) g; ALTER TABLE t ADD PRIMARY KEY (id)""")
    amount = {"type": "scaled_float", "scaling_factor": 100} if CONTROL else {"type": "double"}
    call(db, "create_index", "t", {"settings": {"number_of_shards": 6, "number_of_replicas": 0},
                                   "mappings": {"properties": {"product": {"type": "long"}, "amount": amount}}})
    top = {"terms": {"field": "product", "size": 100, "order": {"sold": "desc"}}, "aggs": {"sold": {"sum": {"field": "amount"}}}}
    replies = []
    for node in range(6):
        time.sleep(3)
        replies.append(c.http("POST", "/t/_search?timeout=30s", {"size": 0, "aggs": {"top": top}}, node=node, timeout=40))
    refusals = [reply["error"]["reason"] for status, reply in replies if status == 429]
    assert not refusals, f"{len(refusals)} of six searches, one at a time on idle nodes, got 429: {refusals[0]}"
    expected = [float(it) for [it] in db.execute("SELECT sum(amount) FROM t GROUP BY product ORDER BY 1 DESC LIMIT 100")]
    assert [round(it["sold"]["value"], 2) for it in replies[0][1]["aggregations"]["top"]["buckets"]] == expected, "the sums differ from SQL's"


harness.run(check, "--postgres", "--nodes", "6", env={"SNAPDEX_MEMORY": "2048"})
