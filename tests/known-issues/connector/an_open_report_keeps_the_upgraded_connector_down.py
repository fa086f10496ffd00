"""One open report keeps the upgraded connector from starting, and everybody's snapdex.snapshot() then hangs.

Steps: on 0a4003d0, a transaction takes a token and stays open. Upgrade the connector and the nodes. (CONTROL=1 commits first.)
Expected: searches are answered again, as after a restart on 0a4003d0 (OLD=1).
Got: none is until the report ends. The migration's ALTER TABLE waits for it with no limit, and others queue behind that.
"""
import psycopg

from connector_support import CONTROL, create_index
from names_support import run, upgrade_connector
from operations_support import first_count, health


def check(c):
    db, report = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT snapdex.snapshot()")
    if CONTROL:
        report.execute("COMMIT")
    upgrade_connector(c)
    count = first_count(c, "t", 25)
    try:
        token = db.execute("SET lock_timeout = '3s'; SELECT snapdex.snapshot()") and "returns"
    except psycopg.errors.LockNotAvailable:
        token = "hangs"
    status = health(c)
    report.close()
    assert count == 1, f"a search gets {count[:3]}, snapdex.snapshot() {token}, and health is {status}; after the report the count is {first_count(c, 't')}"


run(check, "--managed", released=True)
