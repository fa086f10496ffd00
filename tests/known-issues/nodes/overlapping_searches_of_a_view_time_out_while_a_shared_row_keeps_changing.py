"""While one row that is in many documents keeps being updated, searches of the view time out if they overlap.

1. A view joins 150,000 listings to one seller, and maps the seller's rating.
2. One client updates that rating 20 times a second.
3. Eight others count the view over HTTP for 40 s, with a timeout of 10 s. Joining all the documents again takes about 3 s.

Expected: each search is answered, since it needs the documents only at its own snapshot. Or the writer is slowed down.
Got: 503. The replica joins the documents again for each commit after the oldest search's snapshot.
CONTROL=1 updates a seller who has one listing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import run
from known_support import CONTROL, in_background, watch_memory


def check(c):
    watch_memory(c)
    db = c.connect()
    db.execute("""
        CREATE TABLE sellers (id int PRIMARY KEY, rating int); INSERT INTO sellers VALUES (1, 0), (2, 0);
        CREATE TABLE listings (id int PRIMARY KEY, seller_id int, title text);
        INSERT INTO listings SELECT g, 1 + (g = 1)::int, md5(g::text) FROM generate_series(1, 150000) g;
        CREATE VIEW v AS SELECT l.id, l.title, s.rating FROM listings l JOIN sellers s ON s.id = l.seller_id""")
    db.execute("SELECT snapdex.create_index('v')")
    end = time.monotonic() + 40

    def update():
        while time.monotonic() < end:
            db.execute("UPDATE sellers SET rating = rating + 1 WHERE id = %s", [2 if CONTROL else 1])
            time.sleep(.05)
    in_background(update)

    def search(number):
        time.sleep(number / 2)
        while time.monotonic() < end:
            status, reply = c.http("GET", "/v/_count?timeout=10s")
            assert status == 200, f"a search failed with {status}: {reply['error']['reason']}"
            time.sleep(.5)
    list(ThreadPoolExecutor(8).map(search, range(8)))


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": "2048"})
