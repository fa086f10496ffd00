"""The connector never sees a standby's standby, so it goes on answering from the old primary once that is promoted.

Steps: the primary has a synchronous standby, which has a standby of its own. (With CONTROL=1 both follow the primary.)
The last one is promoted, and a row is deleted there, while the others live on.
Expected: 503, or no row.
Got: 200, with the deleted row.
"""
from connector_support import (
    CONTROL,
    answer,
    configure,
    create_index,
    run,
    session,
    value,
)
from harness import wait_for


def check(c):
    old, middle, new = c.stores
    db = session(c, old)
    if not CONTROL:
        host, port = middle["sql"].split(":")
        conninfo = value(session(c, new, "administrator"), "SHOW primary_conninfo")
        configure(c, new, "primary_conninfo", f"{conninfo} host={host} port={port} target_session_attrs=any")
    wait_for("the standbys", lambda: value(db, "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver'") == 1 + CONTROL)
    db.execute("SELECT snapdex.forget_standbys()")  # As if they had always been so.
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    configure(c, old, "synchronous_standby_names", "walreceiver")
    wait_for("the standby to have the row", lambda: value(session(c, new), "SELECT count(*) FROM t"))

    session(c, new, "administrator").execute("SELECT pg_promote()")
    session(c, new).execute("DELETE FROM t")
    reply = answer(c, "t", seconds=5)
    assert not reply or not reply["hits"]["hits"], "the row has been deleted, and a search without a token finds it"


run(check, "--standbys", "2")
