"""With the connector, two standbys have been promoted, and one is fenced. A restart of the accepted one unfences the other, for good.

1. The primary dies. One standby is promoted, accepted and written to. The other is promoted too, and refuses writes, as the manual says.
2. The accepted server is restarted, and is down for 9 s.
Expected: once it is back, it is searched again, or at least only one server takes writes.
Got: both take writes, and searches are refused until `adopt --accept-loss`, though the restarted server lacks nothing.
CONTROL=1 leaves the second standby a standby.
"""
import time

import psycopg

from connector_support import CONTROL, answer, body, create_index, run, session, value
from harness import wait_for
from standbys_support import crash, shut_down, start


def takes_writes(c, server):
    try:
        return bool(session(c, server).execute("INSERT INTO t SELECT max(id) + 1 FROM t"))
    except psycopg.errors.QueryCanceled:
        return False


def check(c):
    primary, second, successor = c.stores
    db = session(c, primary)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (0)")
    create_index(db, "t", body({"number_of_shards": 1, "number_of_replicas": 0}, id="long"))
    time.sleep(2)
    end = value(db, "SELECT pg_current_wal_flush_lsn()")
    for standby in second, successor:
        wait_for("the standby", lambda standby=standby: value(session(c, standby), "SELECT pg_last_wal_replay_lsn() >= %s", [end]))
    crash(c, primary)
    session(c, successor, "administrator").execute("SELECT pg_promote()")
    wait_for("a write", lambda: takes_writes(c, successor))
    wait_for("a search", lambda: answer(c, "t"))
    if not CONTROL:
        session(c, second, "administrator").execute("SELECT pg_promote()")
    time.sleep(2)
    shut_down(c, successor)
    time.sleep(9)
    start(c, successor)
    wait_for("the successor", lambda: session(c, successor))
    writers = [it["name"] for it in [successor] + [second] * (not CONTROL) if takes_writes(c, it)]
    assert answer(c, "t", seconds=20), f"{writers} take writes, and no search is answered"


run(check, "--nodes", "1", "--standbys", "2")
