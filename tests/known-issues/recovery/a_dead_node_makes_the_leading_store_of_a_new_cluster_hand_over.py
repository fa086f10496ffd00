"""A node with the only copies of some shards is killed as soon as a new cluster has its index.

The leading store may then hand over to one that reaches those shards no better, which ends every session. This is a race, which showed once in 189 tries."""
import time

import psycopg
from harness import run, wait_for


def check(c):
    db = wait_for("a leader", c.connect)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); CREATE TABLE plain (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    db.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_shards": 6, "number_of_replicas": 0}}')""")
    db.execute("BEGIN; INSERT INTO plain VALUES (1)")
    c.kill(c.nodes[2])
    time.sleep(2.5)
    try:
        db.execute("COMMIT")
    except psycopg.Error as error:
        raise AssertionError(f"a transaction on a table without an index was ended: {error}")


run(check)
