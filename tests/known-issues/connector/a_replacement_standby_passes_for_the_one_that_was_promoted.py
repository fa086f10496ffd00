"""The connector counts standbys and does not know them apart, so another one's reply passes for the promoted one's.

Steps: the primary has one synchronous standby, which the connector has seen. That is promoted, and a row is deleted there.
The old primary lives on, and gets a standby again. (With CONTROL=1 it gets none.)
Expected: 503, since no commit has reached the standby that was seen.
Got: 200, with the deleted row, for as long as the old primary lives.
"""
import time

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
    old, new, spare = c.stores
    db = session(c, old)
    conninfo = value(session(c, spare, "administrator"), "SHOW primary_conninfo")
    configure(c, spare, "primary_conninfo", "")
    wait_for("one standby", lambda: value(db, "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver'") == 1)
    db.execute("SELECT snapdex.forget_standbys()")
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    configure(c, old, "synchronous_standby_names", "walreceiver")
    wait_for("an answer", lambda: answer(c, "t"))

    session(c, new, "administrator").execute("SELECT pg_promote()")
    session(c, new).execute("DELETE FROM t")
    wait_for("no standby", lambda: value(db, "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'walreceiver'") == 0)
    if not CONTROL:
        host, port = old["sql"].split(":")
        configure(c, spare, "primary_conninfo", f"{conninfo} host={host} port={port}")
    time.sleep(2)
    reply = answer(c, "t", seconds=8)
    assert not reply or not reply["hits"]["hits"], "the row has been deleted, and a search without a token finds it"


run(check, "--standbys", "2")
