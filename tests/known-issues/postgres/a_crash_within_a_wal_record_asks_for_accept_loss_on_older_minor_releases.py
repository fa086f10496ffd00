"""After a crash that cut a record of the WAL short, the server is told that it lacks commits, on minor releases from before August 2025.

PG_CONFIG names a PostgreSQL up to 15.13, 16.9 or 17.5, with the extension installed, and SNAPDEX_EXTENSION its build.
1. A record of 7.5 KB begins near the end of a page. That page reaches the disk, and the server is killed.
2. The server starts again.
Expected: searches and indexed writes resume within seconds.
Got: the relay panics, and the status then asks for `adopt --accept-loss`, though nothing was lost.
CONTROL=1 flushes the whole record before the crash.
"""
import time
from contextlib import suppress

from harness import run, wait_for
from standbys_support import CONTROL, configure, crash, create_table, query, session, start


def check(c):
    [server] = c.stores
    create_table(c, server)
    configure(c, server, "wal_writer_delay", "200ms")
    db = session(c, server)
    place = lambda: db.execute("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint, (pg_current_wal_flush_lsn() - '0/0')::bigint").fetchone()
    other = session(c, server)
    other.execute("SET synchronous_commit = off")
    for _ in range(40):
        while not 7700 < place()[0] % 8192 < 8000:
            db.execute("SELECT pg_logical_emit_message(true, '', repeat('a', 100))")
        # An asynchronous commit wakes the WAL writer, which writes whole pages first.
        other.execute("SELECT txid_current()")
        db.execute("SELECT pg_logical_emit_message(%s, '', repeat('a', 7500))", [CONTROL])
        time.sleep(.22)
        inserted, flushed = place()
        if CONTROL or (flushed % 8192 == 0 and inserted - flushed > 6500):
            break
    else:
        raise RuntimeError(f"no record was cut: {inserted % 8192}, {flushed % 8192}")
    crash(c, server)
    start(c, server)
    is_serving = lambda: c.http("GET", "/t/_count?timeout=1s")[0] == 200 and query(c, server, "UPDATE t SET n = 1 RETURNING 1")
    try:
        wait_for("a search", is_serving, 30)
    except TimeoutError:
        problems = [it["message"] for it in c.http("GET", "/_status")[1]["problems"]]
        print([line[28:200] for line in c.log(server).splitlines() if "snapdex relay: ERROR" in line][:1])
        query(c, server, "SELECT pg_logical_emit_message(true, '', repeat('a', 9000))")
        with suppress(TimeoutError):
            wait_for("a search", is_serving, 15)
            print("it recovered once 9 KB of other WAL had been written")
        raise AssertionError(f"30 s after the restart, no search or indexed write had succeeded: {problems}") from None


run(check, "--postgres")
