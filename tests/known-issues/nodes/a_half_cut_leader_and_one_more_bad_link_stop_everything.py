"""One node has lost its link with the database. Another has lost its links with the database and with the third node. All commits then fail, though cutting that node off altogether is survived.

Steps: three nodes, six shards. The links node-1 to database, node-2 to database and node-2 to node-3 drop all packets, both ways. That leaves the chain database, node-3, node-1, node-2.
node-3 reaches the database, and makes a majority with node-1. For 40 s a client commits to all shards and searches at node-3.
Expected: after a pause, node-3 leads the shards, and both work.
Got: node-2 goes on leading its shards, so every commit fails for as long as the cut lasts. With MODE=managed every search fails instead.
CONTROL=1 also cuts the link between node-2 and node-1, which is a worse fault.
"""
import json
import os
import subprocess
import time

import psycopg

from harness import run, wait_for

CONTROL, IS_MANAGED = os.environ.get("CONTROL") == "1", os.environ.get("MODE") == "managed"


def check(c):
    connectors = [it for it in json.loads((c.dir / "cluster.json").read_text())["processes"] if it["role"] == "connector"]
    # Each member runs in a group of its own, by which its packets are told apart. PostgreSQL's is nogroup.
    members = {"database": (7003, 9699) if IS_MANAGED else (65534, 9650), **{f"node-{n + 1}": (7000 + n, 9400 + n) for n in range(3)}}
    for number, process in enumerate(c.nodes + connectors):
        c.kill(process)
        c.start(process, group=7000 + number)
    c.wait_green()
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT n, 0 FROM generate_series(1, 60) n")
    db.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_shards": 6}}')""")
    leaders = lambda: [next((it["node"] for it in shard["replicas"] if it["report"] and it["report"]["group"]["leading"]), None)
                       for shard in c.http("GET", "/_status")[1]["indexes"][0]["shards"]]
    wait_for("the index", lambda: c.http("GET", "/t/_count")[0] == 200 and "node-2" in leaders())

    cuts = [("node-1", "database"), ("node-2", "database"), ("node-2", "node-3")] + [("node-2", "node-1")] * CONTROL
    rules = "".join(f"meta skgid {members[a][0]} tcp dport {members[b][1]} drop\n" for cut in cuts for a, b in (cut, cut[::-1]))
    subprocess.run(["nft", "-f", "-"], input=f"table inet cuts {{\nchain out {{ type filter hook output priority 0;\n{rules}}}\n}}\n", text=True, check=True)
    began, failure = time.monotonic(), None
    while time.monotonic() < began + 40:
        time.sleep(.5)
        try:
            with c.connect() as db:
                db.execute("SET statement_timeout = '5s'; UPDATE t SET v = v + 1")
            status, reply = c.http("GET", "/t/_count?timeout=5s", node=2)
            if status == 200:
                return print(f"both work after {time.monotonic() - began:.1f} s")
            failure = f"a search gets {status}: {reply['error']['reason']}"
        except psycopg.Error as error:
            failure = f"a commit gets {error.sqlstate}: {error}"
    raise AssertionError(f"40 s after the cut, {failure}. The shards' leaders are {leaders()}")


run(check, "--managed" if IS_MANAGED else "--postgres", env={"SNAPDEX_MEMORY": "1024"})
