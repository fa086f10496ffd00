"""A view's index prints a time inside JSON in UTC, so it differs from a `SELECT` in a session with another zone.

A view gathers each order's times with `jsonb_agg`. A session in Kolkata's zone selects from it, and searches it.
Expected: the same document.
Got: the same instant, in another text.
CONTROL=1 leaves the session in UTC.
"""
from harness import run
from known_support import CONTROL
from views_support import create_index, expect_same_or_refusal


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        CREATE TABLE events (id int PRIMARY KEY, order_id int, at timestamptz); INSERT INTO events VALUES (1, 1, '2027-01-01 23:00Z');
        CREATE VIEW v AS SELECT id, (SELECT jsonb_agg(jsonb_build_object('at', at)) FROM events WHERE order_id = orders.id) AS events FROM orders""")
    create_index(db, body={"mappings": {"properties": {"id": {"type": "long"}, "events.at": {"type": "keyword"}}}})
    db.execute(f"SET timezone = '{'UTC' if CONTROL else 'Asia/Kolkata'}'")
    expect_same_or_refusal(db)


run(check, "--postgres", "--nodes", "1")
