"""A view's document is indexed in one step, and only its rows are checked against the nodes' memory.

1. A node has `--memory` of 256 MiB, and a view gathers each listing's reviews as text.
2. One listing gets 2,000 reviews, with 15 MiB of text in 2 million different words.

Expected: the node's anonymous memory stays within 256 MiB. The write or the search may be refused.
Got: about 400 MiB.
CONTROL=1 gives each review to another listing.
"""
import time
from contextlib import suppress

import psycopg

from harness import run
from known_support import CONTROL, create_index, watch_memory

LIMIT = 256


def check(c):
    peak, db = watch_memory(c), c.connect()
    db.execute("""
        CREATE TABLE listings (id int PRIMARY KEY); INSERT INTO listings SELECT generate_series(0, 1999);
        CREATE TABLE reviews (id int PRIMARY KEY, listing_id int, body text);
        CREATE VIEW v AS SELECT l.id, ARRAY(SELECT r.body FROM reviews r WHERE r.listing_id = l.id) AS reviews FROM listings l""")
    create_index(db, "v", {"mappings": {"properties": {"reviews": {"type": "text"}}}})
    with suppress(psycopg.errors.InsufficientResources):
        db.execute(f"""INSERT INTO reviews SELECT g % 2000, {"g % 2000" if CONTROL else 0}, string_agg(to_hex(g + (1 << 24)), ' ')
            FROM generate_series(1, 2000000) g GROUP BY 1""")
    c.http("GET", "/v/_count?timeout=25s")
    time.sleep(5)
    assert peak[0] <= LIMIT, f"a node with a limit of {LIMIT} MiB took {peak[0]}"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": str(LIMIT)})
