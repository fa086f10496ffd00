"""snapdex.hits works out `matched_queries` for every hit, and throws them away.

Steps: a saved search has 900 rules, each with a `_name`, and a bulk edit reads its 30,000 hits. The time is compared with
that of the same rules without names. (CONTROL=1 names none in either.)
Expected: about the same time.
Got: many times as long.
"""
import json
import os
import time

from harness import run

CONTROL = os.environ.get("CONTROL") == "1"
INDEX = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"v": {"type": "long"}}}}


def seconds(db, is_named):
    rules = [{"range": {"v": {"gte": it, **({"_name": f"rule number {it}"} if is_named else {})}}} for it in range(900)]
    began = time.monotonic()
    db.execute("SELECT count(*) FROM snapdex.hits('t', %s)", [json.dumps({"query": {"bool": {"should": rules}}})])
    return time.monotonic() - began


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, i FROM generate_series(1, 30000) i")
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps(INDEX)])
    plain, named = seconds(db, False), seconds(db, not CONTROL)
    assert named < 3 * plain + 1, f"the hits took {plain:.1f} s without names, and {named:.1f} s with them"


run(check, "--postgres", "--nodes", "1", env={"SNAPDEX_MEMORY": "1024"})
