"""One node is cut off from the other nodes, but not from the database. A third of the searches in SQL then fail.

Steps: three nodes, and an index with three replicas. Cut node-3 from node-1 and node-2. Wait 15 s, commit a row, and call
`snapdex.search` six times.
Expected: "Searches go on at other nodes". Two replicas are caught up, and a client in SQL cannot choose its node.
Got: the database goes on giving every third search to node-3, where it waits for 10 s and fails with 57014.
CONTROL=1 makes no cut.
"""
import time

import psycopg

from core_support import IS_CONTROL, count_in_sql, create_index, cut, mark_sockets
from harness import run


def check(c):
    mark_sockets(c, c.nodes)
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    create_index(c, "t", {"id": "long"})
    c.wait_green()
    first, second, third = c.nodes
    if not IS_CONTROL:
        cut((third, first), (third, second))
    time.sleep(15)
    c.execute("INSERT INTO t VALUES (1)")
    if [c.http("GET", "/t/_count", node=node)[1].get("count") for node in (0, 1)] != [1, 1]:
        raise RuntimeError("the other two nodes do not answer")

    failures = []
    db = c.connect()
    for _ in range(6):
        began = time.monotonic()
        try:
            assert count_in_sql(db) == 1
        except psycopg.Error as error:
            failures.append(f"{error.sqlstate} after {time.monotonic() - began:.0f} s: {error}")
    assert not failures, f"two nodes answer over HTTP, but {len(failures)} of 6 searches in SQL failed: {failures[0]}"


run(check, "--postgres", env={"SNAPDEX_MEMORY": "512"})
