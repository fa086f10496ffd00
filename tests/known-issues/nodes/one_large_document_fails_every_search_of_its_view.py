"""A writer can commit rows that make one document of a view pass 32 MiB. Then nobody can search the view, under green health.

1. A view gathers each listing's reviews.
2. Listing 1 gets 9,000 reviews of 4 KiB, in commits of 1,000.
3. A shopper searches for listing 2.

Expected: the search finds listing 2, or the commit that passes the limit is refused.
Got: every commit succeeds, and the search gets 400.
CONTROL=1 adds 6,000 reviews.
"""
from contextlib import suppress

import psycopg

from harness import run
from known_support import CONTROL, health, watch_memory


def check(c):
    watch_memory(c)
    db = c.connect()
    db.execute("""
        CREATE TABLE listings (id int PRIMARY KEY); INSERT INTO listings VALUES (1), (2);
        CREATE TABLE reviews (id serial PRIMARY KEY, listing_id int, body text);
        CREATE VIEW v AS SELECT l.id, ARRAY(SELECT r.body FROM reviews r WHERE r.listing_id = l.id) AS reviews FROM listings l""")
    db.execute("SELECT snapdex.create_index('v')")
    with suppress(psycopg.DataError):
        for _ in range(6 if CONTROL else 9):
            db.execute("INSERT INTO reviews (listing_id, body) SELECT 1, repeat('a fine lamp, but ', 241) FROM generate_series(1, 1000)")
    status, reply = c.http("POST", "/v/_count?timeout=60s", {"query": {"term": {"id": 2}}}, timeout=90)
    assert status == 200 and reply["count"] == 1, f"a search for another listing gives {status}, and health is {health(c)}: {reply}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": "2048"})
