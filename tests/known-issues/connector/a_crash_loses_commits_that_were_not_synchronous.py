"""With the connector and `synchronous_commit = off`, a crash loses acknowledged commits to an indexed table. The extension prevents that.

A session with that setting inserts a row, and the server is killed at once and started again. That is done up to three times.
Expected: the row is there.
Got: the table and the index lack it.
CONTROL=1 leaves the setting on.
"""
from connector_support import CONTROL, configure, create_index, run, value
from operations_support import first_count, start_postgres
from standbys_support import crash


def check(c):
    [server] = c.stores
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY)")
    create_index(db, "t")
    configure(c, server, "wal_writer_delay", "10s")
    for key in 1, 2, 3:
        db.execute(f"SET synchronous_commit = {'on' if CONTROL else 'off'}")
        db.execute(f"INSERT INTO t VALUES ({key})")
        crash(c, server)
        db = start_postgres(c)
        rows = value(db, "SELECT count(*) FROM t")
        assert rows == key, f"{key} rows were acknowledged, the table has {rows}, and a search counts {first_count(c, 't')}"


run(check, "--nodes", "1")
