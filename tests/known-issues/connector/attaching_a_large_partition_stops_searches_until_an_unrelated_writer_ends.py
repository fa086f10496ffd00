"""With the connector, attaching a partition of over 1 GiB has every search of the table refused until a writer of an unrelated, unindexed table ends.
On 0a4003d0 they resume at once. `drop_index` with `create_index` fares the same.

The build waits for all the database's writers, in case one has written to the partition through a cursor that failed.
A scan can rule that out, but holds up writes, so only a smaller partition gets one.
CONTROL=1 has that writer commit first.
"""
from connector_support import CONTROL, answer, body, create_index, run


def check(c):
    db, writer = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, padding text) PARTITION BY RANGE (id); CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (0) TO (10)")
    db.execute("CREATE TABLE t1 (LIKE t) WITH (fillfactor = 10); CREATE TABLE other (id int)")
    db.execute("INSERT INTO t1 SELECT generate_series(10, 132000), repeat('x', 420)")
    create_index(db, "t", body(id="long"))
    writer.execute("BEGIN; INSERT INTO other VALUES (1)")
    if CONTROL:
        writer.execute("COMMIT")
    db.execute("ALTER TABLE t ATTACH PARTITION t1 DEFAULT")
    assert answer(c, "t", seconds=20), "every search has been refused for 20 s"


run(check)
