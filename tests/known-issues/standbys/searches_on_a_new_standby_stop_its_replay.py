"""Searches on a new standby hold up the very replay that they wait for.

The primary keeps updating a few rows. A standby is cloned, and started five seconds later. One client searches it from the start.
Each search waits 3 s for the standby to replay a checkpoint of the feed, and replay waits for that search's snapshot at the next pruned page.
Expected: the standby catches up at once, and can then take over and answer.
Got: replay crawls, and every search gets 57014, until `max_standby_streaming_delay` has passed.
With CONTROL=1 the client counts the rows in plain SQL.
"""
import shutil
import subprocess
import threading
import time
from contextlib import suppress

import psycopg

from leads_support import data, programs
from standbys_support import CONTROL, COUNT, create_table, query, run_with_standbys, session, shut_down, start, status


def repeat(c, server, statement):
    def work():
        while True:
            with suppress(psycopg.Error), session(c, server) as db:
                while db.execute(statement):
                    time.sleep(.005)
            time.sleep(.01)
    threading.Thread(target=work, daemon=True).start()


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    folder, owner = data(standby), data(standby).owner()
    shut_down(c, standby)
    shutil.rmtree(folder)
    repeat(c, primary, "UPDATE t SET n = n + 1 WHERE id <= 20")
    host, port = primary["sql"].split(":")
    subprocess.run([programs(c, primary) / "pg_basebackup", "-h", host, "-p", port, "-U", "postgres", "-D", folder, "-c", "fast", "-N"], check=True)
    (folder / "standby.signal").touch()
    subprocess.run(["chown", "-R", owner, folder], check=True)
    time.sleep(5)

    repeat(c, standby, "SELECT count(*) FROM t" if CONTROL else COUNT)
    start(c, standby)
    time.sleep(2)
    [[end]] = query(c, primary, "SELECT pg_current_wal_flush_lsn()")
    time.sleep(20)
    [[has_caught_up]] = query(c, standby, f"SELECT pg_last_wal_replay_lsn() >= '{end}'")
    assert has_caught_up, f"the standby has not replayed what the primary wrote 20 s ago: {status(c)['replication']['standbys']}"


run_with_standbys(check, 1)
