"""Health is green before the replicas that `alter_index` adds exist.

Steps: load an index with no replicas, raise them to two with `snapdex.alter_index`, wait for green in that way, and
then stop a node, as a script for maintenance would.

Expected: the wait lasts until the copies exist, so searches and commits go on.
Got: the wait returns at once, because the cluster hears of the new replicas up to a second after the commit.
The node that is stopped has the only copy of a shard, so every search fails.

CONTROL=1 sleeps for three seconds before it waits.
"""
import json
import os
import time

import psycopg

from harness import run, wait_for


def check(c):
    db = c.connect()
    # The moment of the commit matters a little, so there are several indexes.
    tables = ["t", "u", "v"]
    for table in tables:
        db.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY); INSERT INTO {table} SELECT generate_series(1, 1000)")
        db.execute("SELECT snapdex.create_index(%s, %s)", [table, json.dumps({"settings": {"number_of_shards": 3, "number_of_replicas": 0}})])
    for table in tables:
        c.wait_green()
        db.execute("SELECT snapdex.alter_index(%s, %s)", [table, json.dumps({"settings": {"number_of_replicas": 2}})])
        if os.environ.get("CONTROL"):
            time.sleep(3)
        path = "/_cluster/health?wait_for_status=green&wait_for_no_relocating_shards=true&timeout=20s"
        wait_for("green health", lambda path=path: c.http("GET", path)[0] == 200)
        with c.stopped(c.nodes[2]):
            try:
                count = db.execute("SELECT count(*) FROM snapdex.hits(%s, '{}')", [table]).fetchone()[0]
            except psycopg.Error as error:
                raise AssertionError(f"health was green with two replicas, and without one node a search fails: {error}") from None
            assert count == 1000, f"a search finds {count} of 1000 rows"


run(check, "--postgres")
