"""The rebuild of a view's index succeeds although its documents do not fit on the disks, and the old index is dropped.

Steps: a view of 1,000 short rows that share a long one. Rebuild its index with that long column too, on disks that are too small.
Expected: the rebuild fails, and the old index goes on answering.
Got: the rebuild commits as soon as the rows are in the shard's log. Their documents never fit, so every search is refused.
CONTROL=1 gives the nodes larger disks.
"""
import json
from contextlib import suppress

import psycopg

from core_support import IS_CONTROL, create_index, give_small_disk, health
from harness import run, wait_for

BODY = {"mappings": {"properties": {"name": {"type": "keyword"}, "terms": {"type": "text"}}}}


def check(c):
    for node in c.nodes:
        give_small_disk(c, node, 200 if IS_CONTROL else 18)
    db = c.connect()
    db.execute("""CREATE TABLE sellers (id int PRIMARY KEY, name text, terms text);
        INSERT INTO sellers SELECT 1, 'old', string_agg(md5(n::text), ' ') FROM generate_series(1, 600) n;
        CREATE TABLE listings (id int PRIMARY KEY, seller int);
        INSERT INTO listings SELECT n, 1 FROM generate_series(1, 1000) n;
        CREATE VIEW v AS SELECT l.id, s.name, s.terms FROM listings l JOIN sellers s ON s.id = l.seller""")
    create_index(c, "v", {"name": "keyword"})
    with suppress(psycopg.errors.InsufficientResources):
        db.execute(f"SELECT snapdex.rebuild_index('v', '{json.dumps(BODY)}')")

    def answers():
        return c.http("GET", "/v/_search?timeout=1s")[0] == 200
    with suppress(TimeoutError):
        wait_for("an answer", answers, 12)
    assert answers(), f"the view cannot be searched: {health(c)['reasons']}"


run(check, "--postgres")
