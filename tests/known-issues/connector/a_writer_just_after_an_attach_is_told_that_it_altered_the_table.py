"""With the connector, a transaction writes to a table just after another has attached a partition, and then searches it.

The search must be refused, since the index is stale. But it gets 22023, "this transaction has altered … the table", which tells a client not to try again.
A writer's edits count as altered whenever the partitions differ from those that the connector has prepared, whoever changed them.
CONTROL=1 leaves the write out, and the refusal is then one that can be retried.
"""
import signal

import psycopg

from connector_support import CONTROL, connector, create_index, run


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 (LIKE t)")
    create_index(db, "t")
    c.signal(connector(c), signal.SIGSTOP)  # This only widens the gap before it prepares the new partition.
    db.execute("ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)")
    writer.execute("BEGIN")
    if not CONTROL:
        writer.execute("INSERT INTO t VALUES (1)")
    c.signal(connector(c), signal.SIGCONT)
    try:
        writer.execute("SELECT snapdex.search('t', '{}')")
    except psycopg.Error as error:
        assert error.sqlstate != "22023", f"a transaction that altered nothing was told: {error}"


run(check)
