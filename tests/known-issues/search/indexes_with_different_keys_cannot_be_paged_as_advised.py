"""The manual and the refusal say to sort by `_index` and `_id` if the keys' types differ. The second page then fails too.

Steps: page through a table with a bigint key and one with a uuid key. (CONTROL=1 gives both a bigint.)
Expected: all four rows (docs/clients.md, "Naming indexes").
Got: 400, since each index reads the other's `_id` as a key of its own.
"""
from clients_support import CONTROL, index, indexed_table
from harness import run


def check(c):
    db = c.connect()
    indexed_table(db, "a", 2)
    kind, key = ("bigint", "n") if CONTROL else ("uuid", "md5(n::text)::uuid")
    db.execute(f"CREATE TABLE b (id {kind} PRIMARY KEY); INSERT INTO b SELECT {key} FROM generate_series(1, 2) n")
    index(db, "b")
    request, seen = {"size": 1, "sort": ["_index", "_id"]}, set()
    for page in range(1, 5):
        status, reply = c.http("POST", "/a,b/_search", request)
        assert status == 200, f"page {page} fails: {reply['error']['reason']}"
        request["search_after"] = reply["hits"]["hits"][0]["sort"]
        seen.add(tuple(request["search_after"]))
    assert len(seen) == 4, f"the pages have {seen}"


run(check, "--postgres")
