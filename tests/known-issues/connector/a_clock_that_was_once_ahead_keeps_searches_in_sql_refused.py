"""With the connector, a label is renamed while the server's clock is an hour ahead. Once the clock is right, every search of that table in SQL is refused for an hour.

Steps: PostgreSQL's clock is an hour ahead, as on a host that started with the wrong time. An enum's label is renamed (KIND=partition adds a partition), and the index follows.
The clock is put right. New sessions then search, each in a new transaction, for 40 s, and the index is rebuilt in between.
Expected: they are answered.
Got: each gets 72000 and is told to begin again, while health is green. `snapdex.cached.changed_before` is now in the future, and nothing lowers it.
CONTROL=1 leaves the clock alone.
"""
import os
import time

import psycopg

from clock_support import CONTROL, run_with_clocks, set_clock
from connector_support import create_index, value
from harness import wait_for


def check(c):
    db = c.connect()
    db.execute("""CREATE TYPE state AS ENUM ('new', 'sold'); CREATE TABLE t (id int PRIMARY KEY, state state) PARTITION BY RANGE (id);
                  CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1, 'new')""")
    create_index(db, "t")
    query = "SELECT snapdex.search('t', '{}') FROM t"
    if not CONTROL:
        set_clock(c.stores[0], 3600)
    db.execute("CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (10) TO (20)" if os.environ.get("KIND") == "partition" else "ALTER TYPE state RENAME VALUE 'sold' TO 'gone'")
    time.sleep(3)
    wait_for("the index to follow", lambda: value(c.connect(), query))
    set_clock(c.stores[0], 0)
    for second in range(40):
        time.sleep(1)
        if second == 15:
            db.execute("SELECT snapdex.rebuild_index('t')")
        try:
            with c.connect() as new:
                value(new, query)
            return print(f"answered after {second + 1} s")
        except psycopg.Error as error:
            last = error
    raise AssertionError(f"40 s after the clock was put right, health is {c.http('GET', '/_cluster/health')[1]['status']} and a new session's search gets {last.sqlstate}: {last}")


run_with_clocks(check, "--managed")
