"""After a switchover, the connector's slot on the former primary is never synchronised, so switching back rebuilds every index.

Steps: on PostgreSQL 18, two servers are set up so. The primary is shut down, the standby is promoted, and the former primary
follows it. (CONTROL=1 then drops the connector's slot there by hand.) More WAL than max_slot_wal_keep_size is written, while the
connector keeps up. Then they switch back.
Expected: no rebuild, or a warning from the status that names the slot.
Got: the former primary logs "same name slot ... already exists on the standby", and synchronises no slot. Its own holds WAL
until it is lost. Switching back rebuilds every index, and the status had said nothing.
"""
import os
import time
from pathlib import Path

from connector_support import CONTROL, answer, body, builds, configure, create_index, run, session, value
from harness import postgres_version, wait_for
from operations_support import stop

SLOT = "FROM pg_replication_slots WHERE slot_name ^@ 'snapdex'"


def indexed_table(c, primary, *standbys):
    """Makes the table `t`, and waits until the standbys have it and its index."""
    db = session(c, primary)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (0)")
    create_index(db, "t", body({"number_of_shards": 1, "number_of_replicas": 0}, id="long"))
    time.sleep(2)
    end = value(db, "SELECT pg_current_wal_flush_lsn()")
    for standby in standbys:
        wait_for("the standby", lambda standby=standby: value(session(c, standby), "SELECT pg_last_wal_replay_lsn() >= %s", [end]))
    return db


def promote(c, standby):
    """Returns as soon as the server is out of recovery."""
    with session(c, standby, "administrator") as db:
        db.execute("SELECT pg_promote(false)")
        while value(db, "SELECT pg_is_in_recovery()"):
            time.sleep(.02)


def prepare_to_follow(c, standby, primary):
    port = primary["sql"].split(":")[1]
    configure(c, standby, "primary_conninfo", f"host=127.0.0.1 port={port} user=administrator password={c.password} dbname=postgres")
    for setting in ("primary_slot_name", "follower"), ("hot_standby_feedback", "on"), ("sync_replication_slots", "on"):
        configure(c, standby, *setting)


def lead(c, primary):
    session(c, primary, "administrator").execute("SELECT pg_create_physical_replication_slot('follower', true)")
    configure(c, primary, "synchronized_standby_slots", "follower")


def await_synchronisation(c, primary, standby):
    db = session(c, primary)
    for _ in range(60):
        db.execute("UPDATE t SET id = id + 1")
        if value(session(c, standby), f"SELECT count(*) {SLOT} AND synced AND NOT temporary"):
            return
        time.sleep(.5)


def switch(c, old, new):
    prepare_to_follow(c, old, new)
    stop(c, old)
    promote(c, new)
    lead(c, new)
    Path(old["dir"], "data/standby.signal").touch()
    if "--standby-of" in old["command"]:
        old["command"] = old["command"][:old["command"].index("--standby-of")]
    c.start(old, env={**os.environ, **postgres_version(18)})
    wait_for("the former primary", lambda: session(c, old, "administrator")).execute("SELECT pg_drop_replication_slot('follower')")


def check(c):
    first, second = c.stores
    indexed_table(c, first, second)
    for server in c.stores:
        configure(c, server, "max_slot_wal_keep_size", "128MB")
    lead(c, first)
    prepare_to_follow(c, second, first)
    await_synchronisation(c, first, second)
    before = builds(c)
    switch(c, first, second)
    if not answer(c, "t", seconds=60) or builds(c) != before:
        raise RuntimeError("the first switchover did not keep the slot")
    if CONTROL:
        session(c, first, "administrator").execute(f"SELECT pg_drop_replication_slot(slot_name) {SLOT}")

    administrator = session(c, second, "administrator")
    for _ in range(14):
        for statement in "UPDATE t SET id = id + 1", "SELECT pg_switch_wal()", "CHECKPOINT":
            administrator.execute(statement)
        answer(c, "t")
        time.sleep(1)
        session(c, first, "administrator").execute("CHECKPOINT")
    await_synchronisation(c, second, first)
    is_warned = "snapdex_" in c.cli("status").stdout
    slots = session(c, first).execute(f"SELECT synced, wal_status {SLOT}").fetchall()
    switch(c, second, first)
    assert answer(c, "t", seconds=60)
    time.sleep(3)
    complaints = c.log(first).count("same name slot")
    assert is_warned or builds(c) == before, f"switching back cost a rebuild; the slot was {slots}, after {complaints} complaints of its name"


run(check, "--standbys", "1", "--nodes", "1", version=18)
