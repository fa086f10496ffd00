"""A crashed primary that comes back through standby mode, as under Patroni, has a sound index rebuilt if it is being written.

The only server is killed, started as a standby of nobody, and promoted. Nothing is lost or copied. Clients go on updating
a table that is larger than `shared_buffers`, so pages reach its file while the relay checks it.
Expected: the index is kept, since none of the manual's causes of a rebuild applies.
Got: "page N may have had a change that the WAL lacks". The index is made stale, and searches fail until it is rebuilt.
With CONTROL=1 the server is started as a primary, with the same writes.
"""
import random
import threading
import time
from contextlib import suppress
from pathlib import Path

import psycopg

from harness import wait_for
from standbys_support import CONTROL, configure, crash, promote, query, run_with_standbys, session, start, status

ROWS = 300_000


def update_for_ever(c, server, number):
    while True:
        with suppress(psycopg.Error), session(c, server) as db:
            while True:
                with suppress(psycopg.errors.ReadOnlySqlTransaction):
                    db.execute(f"UPDATE t SET n = n + 1 WHERE id IN {tuple(random.sample(range(ROWS - 20_000 + number, ROWS, 3), 500))}")
                time.sleep(.002)
        time.sleep(.05)


def check(c):
    [server] = c.stores
    configure(c, server, "shared_buffers", "2MB")
    query(c, server, "CREATE TABLE t (id bigint PRIMARY KEY, n int, unmapped text)")
    query(c, server, f"INSERT INTO t SELECT g, 0, repeat('x', 1000) FROM generate_series(1, {ROWS}) g")
    query(c, server, """SELECT snapdex.create_index('t', '{"mappings": {"properties": {"n": {"type": "integer"}}}}')""")
    [before] = status(c)["indexes"]
    for number in range(3):
        threading.Thread(target=update_for_ever, args=(c, server, number), daemon=True).start()
    for restart in range(1, 11):
        query(c, server, "CHECKPOINT")
        time.sleep(2)
        crash(c, server)
        if not CONTROL:
            Path(server["dir"], "data/standby.signal").touch()
        start(c, server)
        if not CONTROL:
            promote(c, server)
        wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=2s")[0] == 200)
        reasons = [line for line in c.log(server).splitlines() if "rebuilt" in line]
        assert before["generation"] in [it["generation"] for it in status(c)["indexes"]], f"restart {restart} cost a rebuild: {reasons}"


run_with_standbys(check, 0)
