"""Each segment keeps a file open, and nothing bounds that, so plain writes put every node in a loop of restarts.

Steps: nodes whose hard limit on open files is Linux's default, 4,096. Make two indexes of 1,024 shards, which is half of the
replicas that a node accepts. Insert some rows, wait for the checkpoints, and insert again.
Expected: the indexes are refused when they are made, or else go on taking writes.
Got: every node takes EMFILE for a failed disk, and restarts every 5 s. Health is red, and no commit succeeds.
CONTROL=1 sets the limit to 16,384.
"""
import json
import resource
import time

import psycopg

from core_support import IS_CONTROL, restart
from harness import run

LIMIT = 16384 if IS_CONTROL else 4096
BODY = json.dumps({"settings": {"number_of_shards": 1024}, "mappings": {"properties": {"id": {"type": "long"}}}})


def check(c):
    for node in c.nodes:
        c.wait_green()
        restart(c, node, "--memory", "1500", "--cores", "2",
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT)))
    c.wait_green()
    db = c.connect()
    for table in "a", "b":
        db.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY)")
        db.execute(f"INSERT INTO {table} SELECT i FROM generate_series(1, 200000) i")
        try:
            db.execute(f"SELECT snapdex.create_index('{table}', '{BODY}')")
        except psycopg.errors.InsufficientResources:
            pass
        db.execute(f"INSERT INTO {table} SELECT i FROM generate_series(200001, 230000) i")
    time.sleep(30)

    outcome = "succeeds"
    try:
        db.execute("INSERT INTO a SELECT i FROM generate_series(230001, 235000) i")
    except psycopg.Error as error:
        outcome = f"fails: {error}"
    restarts = [c.log(node).count("the process starts again") for node in c.nodes]
    assert outcome == "succeeds" and not any(restarts), f"the nodes restarted {restarts} times, and a commit {outcome}"


run(check, "--stores", "1")
