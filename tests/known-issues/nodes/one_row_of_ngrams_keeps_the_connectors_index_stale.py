"""With the connector, one row of 80 KB makes an index stale, and no rebuild succeeds, though the node could index it.

Steps: a node of 256 MiB, and a field of n-grams. The application inserts a row with 2,400 hashes.
Expected: it is indexed, as it was before rows were charged to the node's memory.
Got: the link refuses it. The index is stale, and each rebuild fails on the same row.
CONTROL=1 inserts half as much.
"""
import json

from connector_support import CONTROL, answer, create_index, run
from core_support import health, peak_mebibytes

ANALYSIS = {"filter": {"g": {"type": "ngram", "min_gram": 3, "max_gram": 12}},
            "analyzer": {"a": {"tokenizer": "standard", "filter": ["g"]}}}


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'lamp')")
    create_index(db, "t", json.dumps({"settings": {"max_ngram_diff": 10, "analysis": ANALYSIS},
                                      "mappings": {"properties": {"v": {"type": "text", "analyzer": "a"}}}}))
    db.execute("INSERT INTO t SELECT 2, string_agg(md5(n::text), ' ') FROM generate_series(1, %s::int) n", [1200 if CONTROL else 2400])
    reply = answer(c, "t", {"size": 0}, seconds=25)
    print("the node took", peak_mebibytes(c, c.nodes[0]), "MiB")
    assert reply and reply["hits"]["total"]["value"] == 2, f"searches fail: {health(c)['reasons']}"


run(check, "--nodes", "1", env={"SNAPDEX_MEMORY": "256"})
