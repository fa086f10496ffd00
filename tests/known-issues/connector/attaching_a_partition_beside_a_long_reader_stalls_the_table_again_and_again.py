"""After ATTACH PARTITION beside a long reader, the connector stalls the table's queries again and again, and cannot rebuild.

Steps: a report, or pg_dump, has read a partitioned table and stays open. (CONTROL=1 ends it.) A small table with rows is
attached. For 30 s the application reads one row of the old partition.
Expected: no read waits for over a second, and searches are answered again.
Got: the connector asks for ACCESS EXCLUSIVE on the whole table, and every read queues behind that for 2 s, five times in 30 s.
The index is stale until the report has ended and the next attempt is due.
"""
import time

from connector_support import CONTROL, answer, body, create_index, run
from operations_support import health


def check(c):
    db, report = c.connect(), c.connect()
    db.execute("""CREATE TABLE sales (id int PRIMARY KEY) PARTITION BY RANGE (id);
                  CREATE TABLE january PARTITION OF sales FOR VALUES FROM (0) TO (100); INSERT INTO sales VALUES (1);
                  CREATE TABLE february (id int PRIMARY KEY); INSERT INTO february VALUES (100)""")
    create_index(db, "sales", body({"number_of_replicas": 0}, id="long"))
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM sales")
    if CONTROL:
        report.execute("COMMIT")
    db.execute("ALTER TABLE sales ATTACH PARTITION february FOR VALUES FROM (100) TO (200)")
    # A read that waits for a lock, unlike one that a busy machine delays, fails.
    db.execute("SET lock_timeout = '1s'")
    end, stalls = time.monotonic() + 30, 0
    while time.monotonic() < end:
        try:
            db.execute("SELECT FROM sales WHERE id = 1")
        except db.OperationalError:
            stalls += 1
            time.sleep(1.2)
        time.sleep(.02)
    is_answered = bool(answer(c, "sales", seconds=5))
    assert not stalls and is_answered, f"reads were locked out for over a second {stalls} times in 30 s; health is {health(c)}"


run(check, "--nodes", "1")
