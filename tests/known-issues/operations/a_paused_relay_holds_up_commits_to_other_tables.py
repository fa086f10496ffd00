"""A relay that is paused within one of PostgreSQL's locks stops commits to tables that have no index, past `statement_timeout`.

It is paused again and again under searches, until it is caught there. CONTROL=1 does not pause it.
"""
import os
import signal
import time
from concurrent.futures import wait

from harness import run
from known_support import CONTROL, fresh_count, in_background


def check(c):
    c.create_indexed_table()
    c.execute("CREATE UNLOGGED TABLE other (id int)")
    [[relay]] = c.execute("SELECT pid FROM pg_stat_activity WHERE backend_type = 'snapdex relay'")
    db = c.connect()
    if os.fork() == 0:
        while True:
            fresh_count(c)
    end, pauses = time.monotonic() + (5 if CONTROL else 60), 0
    while time.monotonic() < end:
        os.kill(relay, 0 if CONTROL else signal.SIGSTOP)
        pauses += 1
        insert = in_background(lambda: db.execute("SET statement_timeout = '1s'; INSERT INTO other VALUES (1)"))
        assert wait([insert], 10).done, f"at pause {pauses}, an insert into another table has waited for 10 s"
        os.kill(relay, signal.SIGCONT)
        time.sleep(.0005)


run(check, "--postgres", "--nodes", "1")
