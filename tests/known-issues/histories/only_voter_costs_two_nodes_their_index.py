#!/usr/bin/python3
"""One of two nodes returns with a folder from when it was alone, before a restore. The other's sound index is rebuilt."""
import json
import shutil
import time
from pathlib import Path

from harness import run, wait_for

INDEX = {"settings": {"number_of_shards": 8, "number_of_replicas": 1}, "mappings": {"properties": {"v": {"type": "long"}}}}


def check(cluster):
    store, node = cluster.stores[0], cluster.nodes[0]

    def execute(text, *values):
        def attempt():
            with cluster.connect() as db:
                return db.execute(text, values) is not None
        wait_for(text, attempt, 90)

    def start(process):
        Path(process["dir"], "pid").unlink(missing_ok=True)
        cluster.start(process)
        wait_for("a start", lambda: cluster.is_alive(process))

    def save(process, name):
        cluster.kill(process)
        shutil.copytree(process["dir"], f"{process['dir']}.{name}")

    def put_back(process, name):
        shutil.rmtree(process["dir"])
        shutil.copytree(f"{process['dir']}.{name}", process["dir"])
        start(process)

    def has_two_voters():
        status = cluster.http("GET", "/_status")[1]
        return status.get("settled") and sum(bool(it.get("group") and it["group"]["voting"]) for it in status["nodes"]) == 2

    execute("CREATE TABLE t (id bigint PRIMARY KEY, v bigint)")
    execute("INSERT INTO t VALUES (1, 1)")
    execute("SELECT snapdex.create_index('t', %s)", json.dumps(INDEX))
    for process in store, node:
        save(process, "backup")
    for process in store, node:
        start(process)
    execute("UPDATE t SET v = v + 1")
    time.sleep(2)
    save(node, "alone")
    cluster.kill(store)
    for process in store, node:
        put_back(process, "backup")
    execute("UPDATE t SET v = v + 1")

    flags = dict(zip(node["command"], node["command"][1:]))
    second = {"name": "node-2", "dir": str(cluster.dir / "node-2")}
    second["command"] = [
        node["command"][0], "node", "--name", "node-2", "--dir", second["dir"], "--http", "127.0.0.1:9201", "--address", "127.0.0.1:9401",
        "--cluster", flags["--cluster"], "--secret-file", flags["--secret-file"], "--join", flags["--stores"].split("=")[1]]
    start(second)
    wait_for("two voters", has_two_voters)
    time.sleep(3)
    execute("UPDATE t SET v = v + 1")

    cluster.kill(node)
    put_back(node, "alone")
    time.sleep(5)
    execute("UPDATE t SET v = v + 1")
    assert "] is lost: " not in cluster.log(store), "the index was given up, although node-2 had all of it"


run(check, "--nodes", "1", "--stores", "1")
