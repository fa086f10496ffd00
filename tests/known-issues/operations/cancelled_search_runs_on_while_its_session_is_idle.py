"""A search whose statement was cancelled goes on at the nodes for as long as its session stays open, as in a pool.

Steps: a session with statement_timeout = 500ms sends a slow search, gets 57014, and then runs only other SQL. Look at /_tasks.
Expected: "A search stops on every node when its client hangs up or its statement is cancelled" (docs/failures.md).
Got: it is still running 5 s later, and goes on until it ends or reaches its own `timeout`.
CONTROL=1 closes the session.
"""
import json
import os
import time
from pathlib import Path

import psycopg

from harness import run


def check(c):
    db, pooled = c.connect(), c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); INSERT INTO t SELECT n, repeat('b ', 200000) FROM generate_series(1, 60) n")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "text"}}}}')""")
    phrases = [{"match_phrase": {"a": {"query": "b b", "boost": 1 + n}}} for n in range(400)]
    slow = {"_source": False, "timeout": "10m", "query": {"bool": {"should": phrases}}}
    pooled.execute("SET statement_timeout = '500ms'")
    try:
        pooled.execute("SELECT snapdex.search('t', %s)", [json.dumps(slow)])
        raise RuntimeError("the search was not slow")
    except psycopg.errors.QueryCanceled:
        pooled.close() if os.environ.get("CONTROL") else pooled.execute("SELECT 1")

    def cpu_seconds():
        stats = [Path(f"/proc/{c.pid(node)}/stat").read_text().rsplit(")", 1)[1].split() for node in c.nodes]
        return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")
    before = cpu_seconds()
    time.sleep(5)
    used = cpu_seconds() - before
    replies = [c.http("GET", "/_tasks", node=node)[1] for node in range(len(c.nodes))]
    tasks = {task for reply in replies for node in reply["nodes"].values() for task in node["tasks"]}
    assert not tasks, f"5 s after the cancel, {len(tasks)} search still runs, and the nodes have used {used:.1f} s of CPU"


run(check, "--postgres")
