"""While a long statement runs, or a standby is down, the searches of a view with a busy shared row all time out.

A view joins 30,000 listings to one seller, whose rating is updated 10 times a second. One shopper searches, one search at a time, and
all are answered. Then a plain SELECT runs for a minute. KIND=standby stops a standby instead.
Expected: the shopper's searches go on.
Got: they time out, and the node's folder grows by a copy of all the documents for each commit.
CONTROL=1 leaves out the statement, or keeps the standby up.
"""
import os
import time

from harness import run
from known_support import CONTROL, in_background
from standbys_support import shut_down, wait_until_ready

IS_STANDBY = os.environ.get("KIND") == "standby"


def rate(db):
    while True:
        db.execute("UPDATE sellers SET rating = rating + 1")
        time.sleep(.1)


def statuses(c, seconds):
    end, found = time.monotonic() + seconds, []
    while time.monotonic() < end:
        found.append(c.http("POST", "/v/_search", {"size": 0, "timeout": "10s"})[0])
        time.sleep(1)
    return found


def check(c):
    standbys, c.stores = c.stores[1:], c.stores[:1]
    c.execute("""
        CREATE TABLE sellers (id int PRIMARY KEY, rating int); INSERT INTO sellers VALUES (1, 0);
        CREATE TABLE listings (id int PRIMARY KEY, seller_id int, title text);
        INSERT INTO listings SELECT g, 1, md5(g::text) FROM generate_series(1, 30000) g;
        CREATE VIEW v AS SELECT l.id, l.title, s.rating FROM listings l JOIN sellers s ON s.id = l.seller_id""")
    c.execute("""SELECT snapdex.create_index('v', '{"settings": {"number_of_shards": 1}}')""")
    wait_until_ready(c, *standbys)
    in_background(lambda: rate(c.connect()))
    if set(statuses(c, 15)) != {200}:
        raise RuntimeError("searches fail without the trigger")
    if IS_STANDBY and not CONTROL:
        shut_down(c, standbys[0])
    elif not CONTROL:
        in_background(lambda: c.connect().execute("SELECT pg_sleep(60), count(*) FROM sellers"))
    found = statuses(c, 40)
    assert set(found) == {200}, f"the searches got {found}"


run(check, "--postgres", "--nodes", "1", *["--standbys", "1"] * IS_STANDBY, env={"SNAPDEX_MEMORY": "1024"})
