"""With PostgreSQL and the nodes on one host, a local day has other rows in a search than in SQL. The nodes use their own rules of zones.

Steps: count the sales of 5 January 2027 in Vancouver. (CONTROL=1 asks for Los Angeles.) It shows only if the host's tzdata differs from the program's, as 2025b does.
Expected: the rows that SQL has, as in 0a4003d0.
Got: a day that is an hour off.
"""
from clients_support import CONTROL, ids, index
from harness import run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, sold timestamptz)")
    db.execute("INSERT INTO t VALUES (1, '2027-01-05 07:30Z'), (2, '2027-01-05 20:00Z'), (3, '2027-01-06 07:30Z')")
    index(db, "t")
    zone = "America/Los_Angeles" if CONTROL else "America/Vancouver"
    rows = [id for [id] in db.execute("SELECT id::text FROM t WHERE (sold AT TIME ZONE %s)::date = '2027-01-05' ORDER BY 1", [zone])]
    day = {"gte": "2027-01-05", "lte": "2027-01-05", "time_zone": zone}
    hits = ids(c.http("POST", "/t/_search", {"query": {"range": {"sold": day}}})[1])
    assert hits == rows, f"SQL has {rows}, and the search {hits}"


run(check, "--postgres")
