"""An empty `prefix` or `wildcard` in a key's filter is refused. The same accident in a `regexp` or a `query_string` opens every tenant's rows.

Steps: a program makes a filter from a tenant's name, which is empty. (CONTROL=1 has a name.)
Expected: a refusal, or no other tenant's row (docs/security.md, "no clause without a condition").
Got: every row.
"""
from clients_support import CONTROL, bearer, ids, index
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, path text); INSERT INTO t VALUES (1, 'acme/a'), (2, 'other/b')")
    index(db, "t", {"mappings": {"properties": {"path": {"type": "keyword"}}}})
    tenant = "acme/" if CONTROL else ""
    clauses = {"wildcard": {"path": f"{tenant}*"}, "regexp": {"path": f"{tenant}.*"}, "query_string": {"query": f"path:{tenant[:-1]}*"}}
    leaking = []
    for kind, clause in clauses.items():
        status, reply = c.http("PUT", f"/_keys/{kind}", {"indexes": ["t"], "filter": {kind: clause}})
        if status == 200 and "2" in ids(c.http("GET", "/t/_search", headers=bearer(reply["key"]))[1]):
            leaking.append(kind)
    assert not leaking, f"keys with {leaking} see the other tenant's row"


run(check, "--postgres")
