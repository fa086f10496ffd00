"""One small commit changes a row that a view's documents share, on disks that are about 70% full.

The view's searches may wait for room, but the nodes must stay up, and another table must take writes.
CONTROL=1 changes a row that only one document has.
"""
import time

import psycopg

from core_support import IS_CONTROL, create_index, give_small_disk
from harness import run


def check(c):
    for node in c.nodes:
        give_small_disk(c, node, 240)
    c.create_indexed_table(replicas=2)
    db = c.connect()
    db.execute("""CREATE TABLE sellers (id int PRIMARY KEY, name text, terms text);
        INSERT INTO sellers SELECT n, 'old', string_agg(md5(k::text), ' ')
            FROM generate_series(0, 1) n, generate_series(1, 150) k GROUP BY n;
        CREATE TABLE listings (id int PRIMARY KEY, seller int);
        INSERT INTO listings SELECT n, least(n, 1) FROM generate_series(0, 40000) n;
        CREATE VIEW v AS SELECT l.id, s.name, s.terms FROM listings l JOIN sellers s ON s.id = l.seller""")
    create_index(c, "v", {"name": "keyword", "terms": "text"})
    c.cli("cleanup")
    c.wait_green()
    db.execute("SET snapdex.timeout = '3s'; INSERT INTO t VALUES (1)")

    db.execute("UPDATE sellers SET name = 'new' WHERE id = %s", [0 if IS_CONTROL else 1])
    refusals = 0
    for key in range(2, 22):
        time.sleep(1.5)
        try:
            db.execute("INSERT INTO t VALUES (%s)", [key])
        except psycopg.errors.QueryCanceled:
            refusals += 1
    restarts = [c.log(node).count("the process starts again") for node in c.nodes]
    assert not any(restarts) and refusals < 5, f"the nodes restarted {restarts} times; another table refused {refusals} writes of 20"


run(check, "--postgres")
