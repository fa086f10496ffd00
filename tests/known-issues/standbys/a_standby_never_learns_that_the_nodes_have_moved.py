"""After the nodes have moved and been admitted, the status says that the standby can take over. Promoted, it never finds them.

1. A primary and an enrolled standby run on, with their settings unchanged.
2. All three nodes come back with their folders at new addresses, and `snapdex admit` is run, as the status asks.
3. For 20 s commits and searches work. Health is green, and the status says that the standby can take over.
4. The primary is killed, and the standby is promoted.

Expected: the promoted standby takes an indexed write. Or else the status has said beforehand that it could not take over.
Got: it "waits for the search cluster's map to grant it the epoch" for good, since it dials only the nodes' old addresses.
CONTROL=1 moves the nodes one at a time.
"""
import time
from contextlib import suppress

import psycopg

from core_support import health
from harness import edited, wait_for
from standbys_support import CONTROL, crash, create_table, promote, run_with_standbys, session, status, wait_until_ready


def write_error(c, server, key):
    try:
        with session(c, server) as db:
            db.execute(f"INSERT INTO t VALUES ({key}, 0) ON CONFLICT DO NOTHING")
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def move(c, numbers):
    for number in numbers:
        c.kill(c.nodes[number])
    for number in numbers:
        c.nodes[number] = edited(c.nodes[number], {f":940{it}": f":941{it}" for it in range(max(numbers) + 1)})
        c.start(c.nodes[number])
    time.sleep(3)
    c.cli("admit")
    c.wait_green()


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    wait_until_ready(c, standby)
    for numbers in [[0], [1], [2]] if CONTROL else [[0, 1, 2]]:
        move(c, numbers)
    wait_for("a commit", lambda: not write_error(c, primary, 1000))
    time.sleep(20)
    if health(c)["status"] != "green" or not all(it["can_take_over"] for it in status(c)["replication"]["standbys"]):
        return print("the status warns:", health(c))
    crash(c, primary)
    promote(c, standby)
    with suppress(TimeoutError):
        wait_for("the failover", lambda: not write_error(c, standby, 1001), 60)
    error = write_error(c, standby, 1001)
    assert not error, f"the status said that the standby could take over, and a minute after its promotion a write gets: {error}"


run_with_standbys(check, 1)
