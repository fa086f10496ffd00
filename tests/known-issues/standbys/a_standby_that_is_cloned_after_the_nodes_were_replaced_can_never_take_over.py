"""The nodes' hosts are replaced one by one, as docs/operations.md says, which tells the operator that no other member needs a new setting.
A standby that is cloned or rewound after that never enrols. Once it is promoted, no indexed write or search succeeds, and `snapdex adopt` fails too.

CONTROL=1 keeps one of the first three nodes. REWIND=1 rewinds the former primary, as Patroni does after a crash, in place of a new clone.
AWAY=1 only stops the standby while the nodes are replaced. The status then says that it could take over.
"""
import os
import time
from contextlib import suppress

from deployment_support import CONTROL, run
from harness import wait_for


def check(s):
    s.set_up(wal_log_hints="on", wal_keep_size="200MB")
    s.clone(12)
    s.wait_standbys(12)
    if os.environ.get("AWAY"):
        s.pg_stop(12)
    for old in (1, 2) if CONTROL else (1, 2, 3):
        s.nodes.append(old + 3)
        s.write_config()
        s.start_node(old + 3)
        wait_for("the drain", lambda old=old: s.cli("drain", f"node-{old}").returncode == 0)
        s.stop(f"node-{old}")
        s.nodes.remove(old)
        s.write_config()
        s.cli("remove", f"node-{old}").check_returncode()

    if os.environ.get("REWIND"):
        primary, standby = 12, 11
        s.sql("SELECT pg_promote()", 12)
        s.sql("CREATE TABLE diverged ()", 11)
        s.sql("INSERT INTO t VALUES (-2); CHECKPOINT", 12)
        s.pg_stop(11)
        s.shell("pg_rewind -D pg11 -R --source-server 'host=10.0.0.12 dbname=postgres'")
        s.configure(11)
        s.pg_start(11)
    elif os.environ.get("AWAY"):
        primary, standby = 11, 12
        s.pg_start(12)
    else:
        primary, standby = 11, 12
        s.pg_stop(12)
        s.shell("rm -r pg12")
        s.clone(12)
    time.sleep(5)
    with suppress(TimeoutError):
        s.wait_standbys(standby, seconds=15)
    print(s.status()["replication"])
    s.pg_stop(primary)
    s.sql("SELECT pg_promote()", standby)
    failure = s.attempt("INSERT INTO t VALUES (-1)", standby)
    if failure:
        print(s.health())
        s.tell("adopt", f"10.0.0.{standby}:9650", "--accept-loss")
        failure = f"{failure}\nand after adopt: {s.attempt('INSERT INTO t VALUES (-1)', standby)}"
    assert not failure, f"the promoted standby takes no write: {failure}"


run(check)
