"""On a hot standby, cleanup does not keep a snapshot that came from `pg_export_snapshot`.

A report on the standby searches, and exports its snapshot. The primary then deletes rows. A second session on the standby
imports the snapshot, the first one ends, and the second searches a few seconds later. The standby is never behind.
Expected: cleanup keeps what a standby's sessions can see, so the search counts the same 100 rows as SQL.
Got: 72000, since cleanup has removed them. On the primary the same steps work.
With CONTROL=1 both sessions are on the primary.
"""
import time

import psycopg

from standbys_support import CONTROL, COUNT, catch_up, create_table, query, run_with_standbys, session, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    catch_up(c, primary, standby)
    exporter, importer = (session(c, primary if CONTROL else standby) for _ in range(2))
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    [snapshot] = exporter.execute("SELECT pg_export_snapshot()").fetchone()
    exporter.execute(COUNT)
    query(c, primary, "DELETE FROM t WHERE id <= 10")
    time.sleep(2)
    importer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot}'")
    exporter.execute("COMMIT")
    time.sleep(5)
    try:
        searched, selected = importer.execute(COUNT).fetchone()
    except psycopg.errors.SnapshotTooOld as error:
        raise AssertionError(f"the open snapshot was not kept: {error}") from None
    assert searched == selected, f"the search counts {searched} rows, and SQL {selected}"


run_with_standbys(check, 1)
