"""pg_upgrade refuses a PostgreSQL 17 that the connector follows, even though that had caught up.

The connector runs, and has applied every commit. The server is shut down cleanly, and upgraded to 18.
Expected: the upgrade works, as it does from 16, and the index is served or rebuilt.
Got: 'The slot "snapdex_5" has not consumed the WAL yet'. No document says what to do.
With CONTROL=1 the old server is PostgreSQL 16.
"""
import time

from connector_support import CONTROL, create_index, run
from leads_support import pg_upgrade
from operations_support import first_count


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    time.sleep(15)
    try:
        pg_upgrade(c, 18)
    except RuntimeError:
        refusals = [file.read_text() for file in c.dir.glob("**/invalid_logical_slots.txt")]
        assert not refusals, f"pg_upgrade refused: {refusals}"
        raise
    assert first_count(c, "t") == 1


run(check, version=16 if CONTROL else 17)
