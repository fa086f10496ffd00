"""A restore of the stand-in gives up the last 100 ms of commits without asking.

The stores are backed up as the manual says. One indexed row is committed, and every process is killed at once, as by a power cut.
The stores get their backups, and everything starts.
Expected: the status asks for `accept-loss`, or the row is there.
Got: the row is gone, health is green, and nothing asks.
CONTROL=1 waits two seconds between the commit and the kill.
"""
import os
import signal
import time

import harness
from operations_support import CONTROL


def check(c):
    c.create_indexed_table(replicas=2)
    backups = c.back_up_stores()
    c.wait_green()
    db = harness.wait_for("a session", c.connect)
    time.sleep(3)
    pids = [c.pid(it) for it in c.nodes + c.stores]
    db.execute("INSERT INTO t VALUES (1)")
    if CONTROL:
        time.sleep(2)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    harness.wait_for("the processes to die", lambda: not any(map(c.is_alive, c.nodes + c.stores)))
    for store, backup in zip(c.stores, backups):
        harness.replace_folder(store, backup["dir"], harness.copy_folder)
    for process in c.nodes + c.stores:
        c.start(process)
    time.sleep(10)
    c.expect_row_or_report()


harness.run(check)
