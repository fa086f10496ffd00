"""With the connector, `ALTER TYPE ... ADD VALUE` has every search refused for as long as one seller's transaction stays open. On 0a4003d0 they resume at once.

The build waits for the table's writers after any change to an enum, although a new label changes no value that they have written.
CONTROL=1 has the seller commit first.
"""
from connector_support import CONTROL, answer, create_index, run


def check(c):
    db, seller = c.connect(), c.connect()
    db.execute("CREATE TYPE state AS ENUM ('new', 'used'); CREATE TABLE t (id int PRIMARY KEY, state state); INSERT INTO t VALUES (1, 'new')")
    create_index(db, "t")
    seller.execute("BEGIN; UPDATE t SET state = 'used'")
    if CONTROL:
        seller.execute("COMMIT")
    db.execute("ALTER TYPE state ADD VALUE 'broken'")
    assert answer(c, "t", seconds=20), "every search of a table of one row has been refused for 20 s"


run(check)
