"""Analysing one row that is within the documented limits takes a node past `--memory`.

1. A node has `--memory` of 256 MiB.
2. One row is inserted, with 15 MiB of text in 2 million different words, and is searched for.

Expected: the node's anonymous memory stays within 256 MiB, or the row is refused.
Got: about 390 MiB.
CONTROL=1 inserts the same words as 2,000 rows.
"""
import time
from contextlib import suppress

import psycopg

from harness import run
from known_support import CONTROL, create_index, watch_memory

LIMIT = 256


def check(c):
    peak, db = watch_memory(c), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, body text)")
    create_index(db, "t", {"mappings": {"properties": {"body": {"type": "text"}}}})
    with suppress(psycopg.DataError, psycopg.errors.InsufficientResources):
        db.execute(f"INSERT INTO t SELECT g % {2000 if CONTROL else 1}, string_agg(to_hex(g + (1 << 24)), ' ') FROM generate_series(1, 2000000) g GROUP BY 1")
    c.http("POST", "/t/_count?timeout=25s", {"query": {"match": {"body": "1000001"}}})
    time.sleep(5)
    print(f"peak: {peak[0]} MiB")
    assert peak[0] <= LIMIT, f"a node with a limit of {LIMIT} MiB took {peak[0]}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": str(LIMIT)})
