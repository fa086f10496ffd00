"""`search_after` over several indexes refuses a tie only while the page's last row is still there. Otherwise it skips an unchanged row.

Steps: a job pages by `_id` through two tables with the same ids, and deletes each row that it has handled. (CONTROL=1 deletes none.)
Expected: every row, or a refusal.
Got: the rows of the first table alone, with no error.
"""
from clients_support import CONTROL, indexed_table
from harness import run


def check(c):
    db = c.connect()
    for table in "a", "b":
        indexed_table(db, table, 3)
    request, seen = {"size": 1, "sort": ["_id"]}, []
    while True:
        status, reply = c.http("POST", "/a,b/_search", request)
        if status == 400 and "could skip rows" in str(reply):
            return
        if not reply["hits"]["hits"]:
            break
        [hit] = reply["hits"]["hits"]
        seen.append((hit["_index"], hit["_id"]))
        request["search_after"] = hit["sort"]
        if not CONTROL:
            db.execute(f"DELETE FROM {hit['_index']} WHERE id = {hit['_id']}")
    assert len(seen) == 6, f"of six rows, the pages have {seen}"


run(check, "--postgres")
