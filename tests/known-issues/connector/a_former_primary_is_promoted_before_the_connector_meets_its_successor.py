"""The connector answers from the old primary although the promoted server is among its hosts, and is silent.

The connector lets a former primary be silent when it first meets the successor, or no failover could do without an operator.
Steps: while the connector is down, there is a switchover from A to B. A becomes B's standby, and is promoted
while B lives on. A row is deleted on A. The connector starts, and reaches only B.
Expected: 503, since a host that is named in --database is silent.
Got: 200, with the deleted row. CONTROL=1 lets the connector reach A.
"""
from connector_support import (
    CONTROL,
    answer,
    configure,
    connector,
    create_index,
    run,
    session,
    value,
)
from harness import wait_for
from known_support import drop_packets
from leads_support import data
from standbys_support import shut_down, start


def check(c):
    first, second = c.stores
    db, process = session(c, first), connector(c)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    wait_for("a search", lambda: answer(c, "t"))
    login = value(session(c, second, "administrator"), "SHOW primary_conninfo")
    c.kill(process)
    shut_down(c, first)
    session(c, second, "administrator").execute("SELECT pg_promote()")

    (data(first) / "standby.signal").touch()
    start(c, first)
    host, port = second["sql"].split(":")
    configure(c, first, "primary_conninfo", f"{login} host={host} port={port}")
    end = value(session(c, second), "SELECT pg_current_wal_flush_lsn()")
    wait_for("it to catch up", lambda: value(session(c, first), f"SELECT pg_last_wal_replay_lsn() >= '{end}'"))
    session(c, first, "administrator").execute("SELECT pg_promote()")
    session(c, first).execute("DELETE FROM t")
    if not CONTROL:
        drop_packets(f"tcp dport {first['sql'].split(':')[1]}")
    c.start(process)
    reply = answer(c, "t", seconds=25)
    assert not reply or not reply["hits"]["hits"], "the row has been deleted, and a search without a token finds it"


run(check, "--standbys", "1")
