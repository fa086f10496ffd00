"""If a snapshot sees a key twice, with the same vector, knn returns more than k hits.

Steps: a REPEATABLE READ writer inserts again a row that was deleted after its snapshot. (CONTROL=1 gives it another key.)
Expected: one hit for k = 1.
Got: two.
"""
import json

from connector_support import CONTROL, search
from harness import run


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, v real[]); INSERT INTO t VALUES (1, '{1, 1}'), (2, '{5, 5}')")
    body = {"mappings": {"properties": {"v": {"type": "knn_vector", "dimension": 2}}}}
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps(body)])
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("DELETE FROM t WHERE id = 1")
    writer.execute("INSERT INTO t VALUES (%s, '{1, 1}')", [3 if CONTROL else 1])
    hits = search(writer, "t", {"query": {"knn": {"v": {"vector": [1, 1], "k": 1}}}})["hits"]["hits"]
    assert len(hits) == 1, f"k is 1, and there are {len(hits)} hits"


run(check, "--postgres")
