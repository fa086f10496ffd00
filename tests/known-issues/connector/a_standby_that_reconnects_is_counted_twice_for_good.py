"""After a standby's connection drops silently, the connector counts two standbys, and refuses searches until an operator acts.

Steps: the only standby is synchronous. Its connection's packets are lost, so it connects again, before the primary has given
the old connection up. (With CONTROL=1 the primary gives up first.)
Expected: searches without a token are answered again, since the server waits for its one standby.
Got: 503 for good. The connector counted both connections, and the count never falls.
"""
import subprocess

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
    primary, standby = c.stores
    db, administrator = session(c, primary), session(c, primary, "administrator")
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    create_index(db, "t")
    configure(c, primary, "synchronous_standby_names", "ANY 1 (walreceiver)")
    configure(c, primary, "wal_sender_timeout", "4s" if CONTROL else "20s")
    configure(c, standby, "wal_receiver_timeout", "20s" if CONTROL else "4s")
    wait_for("an answer", lambda: answer(c, "t"))

    ports = "SELECT array_agg(client_port) FROM pg_stat_replication WHERE application_name = 'walreceiver'"
    [port] = value(administrator, ports)
    rules = f"type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop;"
    subprocess.run(["nft", f"table inet cut {{ chain input {{ {rules} }}; }}"], check=True)
    wait_for("only the new connection", lambda: port not in (value(administrator, ports) or [port]))
    assert answer(c, "t", seconds=15), f"with one synchronous standby: {c.http('GET', '/t/_count')[1]['error']['reason']}"


run(check, "--standbys", "1")
