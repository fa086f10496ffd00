"""A restart of a standby's own worker ends the reports that have yet to search, though the primary's relay never stopped.

1. A REPEATABLE READ report on a standby takes its snapshot.
2. The primary commits a row. The standby's worker gets SIGTERM, and PostgreSQL starts another.
3. The report searches.

Expected: its snapshot's count. The standby is neither behind nor out of reach, and the snapshot is later than the relay's start.
Got: 72000, which says that the snapshot is from before the relay started.
CONTROL=1 leaves the worker alone.
"""
import os
import signal
import time
from pathlib import Path

import psycopg

from harness import run, wait_for

COUNT = "SELECT snapdex.search('t', '{}') #>> '{hits,total,value}'"


def check(c):
    standby = c.stores[1]
    connect = lambda: psycopg.connect(f"postgresql://postgres@{standby['sql']}/postgres", autocommit=True)
    c.create_indexed_table()
    c.execute("INSERT INTO t VALUES (1)")
    wait_for("the standby", lambda: connect().execute(COUNT).fetchone() == ("1",))
    report = connect()
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    report.execute("SELECT 1")
    c.execute("INSERT INTO t VALUES (2)")
    wait_for("the second row", lambda: connect().execute(COUNT).fetchone() == ("2",))
    if not os.environ.get("CONTROL"):
        time.sleep(1)
        children = Path(f"/proc/{c.pid(standby)}/task/{c.pid(standby)}/children").read_text().split()
        os.kill(next(int(pid) for pid in children if "snapdex standby" in Path(f"/proc/{pid}/cmdline").read_text()), signal.SIGTERM)
    time.sleep(3)
    wait_for("the worker", lambda: connect().execute(COUNT).fetchone() == ("2",))
    try:
        assert report.execute(COUNT).fetchone() == ("1",), "the report's count has changed"
    except psycopg.Error as error:
        raise AssertionError(f"the report failed with {error.sqlstate}: {error}")


run(check, "--postgres", "--standbys", "1")
