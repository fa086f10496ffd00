"""With the connector, the server's clock is set back a minute during a transaction, and a partition is then attached. The transaction's search counts other rows than its own SQL.

Steps: a READ COMMITTED transaction runs a prepared statement that counts a partitioned table by SQL and by a search. The clock of PostgreSQL's host is stepped back by 60 s, as NTP does. Another session attaches an empty
partition, and later inserts two rows. Once the index has followed, the transaction runs its statement again.
Expected: the same count, or a refusal (72000), which is what happens if the clock is left alone.
Got: SQL counts 1 and the search counts 3. `snapdex.outdated_tables` asks whether `changed_before > transaction_timestamp()`, which are two readings of the wall clock.
CONTROL=1 leaves the clock alone.
"""
import time

import psycopg

from clock_support import CONTROL, run_with_clocks, set_clock
from connector_support import create_index
from harness import wait_for

TOTAL = "(snapdex.search('t', '{}') -> 'hits' -> 'total' ->> 'value')::bigint"


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10); INSERT INTO t VALUES (1);
                  CREATE TABLE t2 (LIKE t INCLUDING ALL)""")
    create_index(db, "t")
    both = "EXECUTE counts"
    reader.execute(f"PREPARE counts AS SELECT count(*), {TOTAL} FROM t")
    time.sleep(1)
    reader.execute("BEGIN")
    for _ in range(8):
        reader.execute(both)
    if not CONTROL:
        set_clock(c.stores[0], -60)
    db.execute("ALTER TABLE t ATTACH PARTITION t2 FOR VALUES FROM (10) TO (20)")
    db.execute("SELECT snapdex.wait_for_index('t')")
    time.sleep(3)
    db.execute("INSERT INTO t VALUES (11), (12)")
    wait_for("the index to follow", lambda: c.http("GET", "/t/_count")[1].get("count") == 3)
    try:
        rows, hits = reader.execute(both).fetchone()
    except psycopg.Error as error:
        return print("refused:", error.sqlstate, error)
    assert rows == hits, f"in one statement, SQL counts {rows} rows and the search counts {hits}"


run_with_clocks(check, "--managed")
