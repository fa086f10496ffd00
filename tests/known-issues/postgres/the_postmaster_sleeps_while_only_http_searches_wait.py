#!/usr/bin/python3
"""The relay exits while the postmaster takes a connection, on a server without autovacuum. Searches over HTTP do not wake it to start another."""
import os
import signal
import socket
import time
from pathlib import Path

from harness import run, wait_for


def status(pid):
    return Path(f"/proc/{pid}/status").read_text()


def stop_within_connection(postmaster, address):
    """Returns the connection, which must stay open and silent."""
    for delay_us in range(0, 2000, 5):
        connection = socket.create_connection(address)
        time.sleep(delay_us / 1e6)
        os.kill(postmaster, signal.SIGSTOP)
        wait_for("the postmaster to stop", lambda: "State:\tT" in status(postmaster))
        if "SigBlk:\t0000000000000000" not in status(postmaster):
            return connection
        os.kill(postmaster, signal.SIGCONT)
    raise TimeoutError("the postmaster was never stopped with its signals blocked")


def check(c):
    [store] = c.stores
    c.create_indexed_table()
    db = c.connect()
    db.execute("ALTER SYSTEM SET autovacuum = off")
    db.execute("SELECT pg_reload_conf()")
    wait_for("autovacuum to end", lambda: not db.execute("SELECT FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'").rowcount)
    # The postmaster may also have been stopped while it handled a signal, and then does not oversleep.
    for _ in range(5):
        wait_for("a search", lambda: c.http("GET", "/t/_count")[0] == 200)
        [relay] = db.execute("SELECT active_pid FROM pg_replication_slots").fetchone()
        with stop_within_connection(c.pid(store), store["sql"].split(":")):
            os.kill(relay, signal.SIGTERM)
            wait_for("the relay to exit", lambda: "State:\tZ" in status(relay))
            c.signal(store, signal.SIGCONT)
            try:
                wait_for("a search", lambda: c.http("GET", "/t/_count")[0] == 200, 30)
            except TimeoutError:
                has_relay = db.execute("SELECT FROM pg_stat_activity WHERE backend_type = 'snapdex relay'").rowcount
                assert has_relay, "searches have failed for 30 s, and no relay has been started"
                raise


run(check, "--postgres", "--nodes", "1")
