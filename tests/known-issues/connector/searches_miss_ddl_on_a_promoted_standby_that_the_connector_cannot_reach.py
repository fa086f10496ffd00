"""With a connector whose role may not create an event trigger, searches miss DDL on a promoted standby that it cannot reach.

The connector still reaches the old primary, which lives on. The standby is promoted, and a migration there drops a partition.
The command commits, and searches go on counting the dropped rows. CONTROL=1 makes the role a superuser, and the command is refused.
"""
import time
from contextlib import suppress

import psycopg

from connector_support import CONTROL, body, connector, create_index, run, session, value
from harness import wait_for
from known_support import drop_packets


def check(c):
    primary, standby = c.stores
    if CONTROL:
        with c.stopped(connector(c)):
            session(c, primary, "administrator").execute("ALTER ROLE postgres SUPERUSER")
    db = session(c, primary)
    db.execute("""CREATE TABLE t (id bigint PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE old PARTITION OF t FOR VALUES FROM (0) TO (50);
        CREATE TABLE new PARTITION OF t DEFAULT; INSERT INTO t SELECT generate_series(0, 99)""")
    create_index(db, "t", body({"number_of_replicas": 0}, id="long"))
    time.sleep(3)
    end = value(db, "SELECT pg_current_wal_flush_lsn()")
    successor, administrator = session(c, standby), session(c, standby, "administrator")
    wait_for("the standby", lambda: value(successor, "SELECT pg_last_wal_replay_lsn() >= %s", [end]))
    own = ",".join(str(value(it, "SELECT inet_client_port()")) for it in (successor, administrator))
    drop_packets(f"tcp dport {standby['sql'].split(':')[1]} tcp sport != {{ {own} }}")
    administrator.execute("SELECT pg_promote()")
    with suppress(psycopg.errors.QueryCanceled):
        successor.execute("DROP TABLE old")
    rows = value(successor, "SELECT count(*) FROM t")
    status, reply = c.http("GET", "/t/_count")
    assert status != 200 or reply["count"] == rows, f"the promoted server has {rows} rows, and a search counts {reply['count']}"


run(check, "--standbys", "1", "--nodes", "1")
