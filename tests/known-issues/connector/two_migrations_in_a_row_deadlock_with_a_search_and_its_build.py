"""Two migrations in a row deadlock with a search in SQL and the build that it waits for, and the whole table stalls for 2 s.

Steps: two sessions search a table of ten rows in SQL. (With CONTROL=1 they search over HTTP.) A migration alters a mapped column,
and 20 ms later adds a column, each in its own transaction. That is done eight times.
Expected: no build times out, and neither the second command nor the application's reads wait for long.
Got: a search holds its lock while it waits for the build, the second command waits for the search, and the build and all the
application's queries wait for the second command. PostgreSQL cannot see that cycle. It ends when the build fails after 2 s.
"""
import time
from contextlib import suppress

import psycopg

from connector_support import CONTROL, answer, body, connector, create_index, run, search
from known_support import in_background


def shop(c):
    db = c.connect()
    while True:
        with suppress(psycopg.Error, OSError):
            c.http("GET", "/t/_count") if CONTROL else search(db, "t", {})
        time.sleep(.002)


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, price int); INSERT INTO t SELECT generate_series(1, 10), 1")
    create_index(db, "t", body({"number_of_shards": 1, "number_of_replicas": 0}, price="integer"))
    for _ in range(2):
        in_background(lambda: shop(c))
    waits = []
    for number in range(8):
        time.sleep(1)
        db.execute(f"ALTER TABLE t ALTER price SET DEFAULT {number}")
        time.sleep(.02)
        began = time.monotonic()
        db.execute(f"ALTER TABLE t ADD note{number} text")
        waits.append(round(time.monotonic() - began, 1))
        answer(c, "t", seconds=20)
    failures = c.log(connector(c)).count("lock timeout")
    print(waits)
    assert not failures, f"{failures} builds timed out on the table's lock, and the second commands took {waits} s"


run(check, "--nodes", "1")
