"""If a snapshot sees a key twice, the two rows have the same sort values, so search_after skips one.

Steps: a REPEATABLE READ writer inserts a key that was deleted after its snapshot. (CONTROL=1 inserts another key.) It pages by _id.
Expected: all four rows, or a refusal.
Got: three.
"""
from connector_support import CONTROL, search, value
from harness import run


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1), (2), (3)")
    db.execute("SELECT snapdex.create_index('t')")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    db.execute("DELETE FROM t WHERE id = 2")
    writer.execute("INSERT INTO t VALUES (%s)", [4 if CONTROL else 2])
    request, ids = {"size": 2, "sort": ["_id"]}, []
    while hits := search(writer, "t", request)["hits"]["hits"]:
        ids += [int(hit["_id"]) for hit in hits]
        request["search_after"] = hits[-1]["sort"]
    rows = value(writer, "SELECT array_agg(id ORDER BY id) FROM t")
    assert ids == rows, f"SQL has {rows}, and the pages {ids}"


run(check, "--postgres")
