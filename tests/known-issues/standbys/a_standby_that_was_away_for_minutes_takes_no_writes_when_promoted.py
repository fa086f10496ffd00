"""A standby that was away for longer than `--replace-after` takes no indexed write after its promotion, for ever.

An enrolled standby is stopped for longer than that time (5 minutes by default, and 5 s here). The primary dies, and the
standby is started and promoted. It has every commit.
Expected: it takes over by itself, with a rebuild at worst, as the manual says of a standby that was silent for over two minutes.
Got: every write to an indexed table fails with 57014 until an operator steps in, even with `snapdex.takeover_wait` set.
With CONTROL=1 the standby is away only for a moment.
"""
import time

import psycopg

from known_support import eventually, fresh_count
from standbys_support import CONTROL, catch_up, crash, create_table, promote, query, run_with_standbys, shut_down, start, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    c.cli("settings", "--replace-after", "5s").check_returncode()
    wait_until_ready(c, standby)
    catch_up(c, primary, standby)
    time.sleep(1)
    shut_down(c, standby)
    time.sleep(0 if CONTROL else 8)
    crash(c, primary)
    start(c, standby)
    promote(c, standby)
    end = time.monotonic() + 30
    while True:
        try:
            query(c, standby, "INSERT INTO t VALUES (1000, 0)")
            break
        except psycopg.errors.QueryCanceled as error:
            assert time.monotonic() < end, f"30 s after the promotion, writes still fail: {error}"
    assert eventually(lambda: fresh_count(c) == 101, 30), f"the table has 101 rows, and a search gives {fresh_count(c)}"


run_with_standbys(check, 1)
