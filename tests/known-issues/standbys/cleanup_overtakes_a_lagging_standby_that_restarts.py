"""Cleanup stops waiting for a standby that is ten seconds behind, if that restarts.

An enrolled standby applies the WAL ten seconds late, while the primary updates rows. The standby crashes, is started at once,
and replays the WAL since its last restartpoint.
Expected: cleanup waits two minutes for a standby that is silent or behind. So once it follows the primary again, it answers,
and could take over without a rebuild.
Got: while it catches up, cleanup keeps nothing for it. Its new snapshots then get 72000, and the status says that cleanup has
removed rows which it has.
With CONTROL=1 it does not crash.
"""
import threading
import time
from contextlib import suppress

import psycopg

from standbys_support import CONTROL, COUNT, catch_up, configure, crash, create_table, query, run_with_standbys, session, start, status, wait_until_ready


def update_for_ever(db):
    with suppress(psycopg.Error):
        while True:
            db.execute("UPDATE t SET n = n + 1 WHERE id = 1")
            time.sleep(.05)


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    catch_up(c, primary, standby)
    configure(c, standby, "recovery_min_apply_delay", "10s")
    threading.Thread(target=update_for_ever, args=[session(c, primary)], daemon=True).start()
    query(c, primary, "CREATE TABLE other AS SELECT generate_series(1, 3000000)")  # A recovery now takes a few seconds.
    time.sleep(35)
    if not CONTROL:
        crash(c, standby)
        start(c, standby)
    end, refusals = time.monotonic() + 40, 0
    while time.monotonic() < end:
        try:
            with suppress(psycopg.errors.QueryCanceled, psycopg.errors.SerializationFailure):
                [(searched, selected)] = query(c, standby, COUNT)
                assert searched == selected, f"the search counts {searched} rows, and SQL {selected}"
        except psycopg.errors.SnapshotTooOld as error:
            refusals += 1  # The first snapshot may be from before the standby followed the primary.
            assert refusals < 10, f"{error}; {status(c)['replication']['standbys']}"
        time.sleep(.2)


run_with_standbys(check, 1)
