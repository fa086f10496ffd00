"""After a standby's restart, a transaction that was open on the primary makes a new snapshot there "too old".

A transaction that writes only an unindexed table is open on the primary. An indexed row is committed, and the standby is
restarted. A REPEATABLE READ report then begins on the standby, the open transaction commits, and the report searches.
Expected: an exact answer. The snapshot is seconds old, and later than the start of the relay and of the standby's worker.
Got: 72000, "from before the Snapdex relay started".
With CONTROL=1 the standby is not restarted.
"""
import psycopg

from harness import wait_for
from standbys_support import CONTROL, COUNT, catch_up, create_table, query, run_with_standbys, session, shut_down, start


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    batch = session(c, primary)
    batch.execute("CREATE TABLE other (n int)")
    batch.execute("BEGIN; INSERT INTO other VALUES (1)")
    query(c, primary, "INSERT INTO t VALUES (1000, 0)")
    query(c, primary, "CHECKPOINT")
    catch_up(c, primary, standby)
    if not CONTROL:
        shut_down(c, standby)
        start(c, standby)
    wait_for("the standby to answer", lambda: query(c, standby, COUNT))

    report = session(c, standby)
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
    batch.execute("COMMIT")
    catch_up(c, primary, standby)
    try:
        searched, selected = report.execute(COUNT).fetchone()
    except psycopg.errors.SnapshotTooOld as error:
        raise AssertionError(f"a new snapshot was refused: {error}") from None
    assert searched == selected, f"the search counts {searched} rows, and SQL {selected}"


run_with_standbys(check, 1)
