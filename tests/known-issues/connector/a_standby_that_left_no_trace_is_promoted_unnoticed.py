"""The connector answers from the old primary if a standby is promoted of which it has seen no trace.

Steps: while the connector is down, an operator has it forget a standby that is detached. That is promoted, and a row is deleted
there. The connector starts with only the old primary as its host. (With CONTROL=1 it has both.)
Expected: 503, or no row.
Got: 200, with the deleted row. To the connector this looks like any backup that is restored elsewhere.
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


def check(c):
    old, new = c.stores
    db, process = session(c, old), connector(c)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    wait_for("the standby to have the row", lambda: value(session(c, new), "SELECT count(*) FROM t"))
    c.kill(process)
    configure(c, new, "primary_conninfo", "")
    wait_for("no standby", lambda: value(db, "SELECT count(*) FROM pg_stat_replication") == 0)
    db.execute("SELECT snapdex.forget_standbys()")

    session(c, new, "administrator").execute("SELECT pg_promote()")
    session(c, new).execute("DELETE FROM t")
    if not CONTROL:
        process["command"] = [word.replace(f",{new['sql']}", "") for word in process["command"]]
    c.start(process)
    reply = answer(c, "t", seconds=20)
    assert not reply or not reply["hits"]["hits"], "the row has been deleted, and a search without a token finds it"


run(check, "--standbys", "1")
