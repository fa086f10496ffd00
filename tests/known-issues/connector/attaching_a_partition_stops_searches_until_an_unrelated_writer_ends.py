"""With the connector, attaching a partition that has rows has every search of the table refused until a writer of an unrelated, unindexed table ends.
On 0a4003d0 they resume at once. `drop_index` with `create_index` fares the same.

The build waits for all the database's writers, in case one has written to the partition through a cursor that failed.
CONTROL=1 has that writer commit first.
"""
from connector_support import CONTROL, answer, create_index, run


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10)")
    db.execute("CREATE TABLE t1 (id int PRIMARY KEY); INSERT INTO t1 VALUES (11); CREATE TABLE other (id int)")
    create_index(db, "t")
    writer.execute("BEGIN; INSERT INTO other VALUES (1)")
    if CONTROL:
        writer.execute("COMMIT")
    db.execute("ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (10) TO (20)")
    assert answer(c, "t", seconds=20), "every search of a table of one row has been refused for 20 s"


run(check)
