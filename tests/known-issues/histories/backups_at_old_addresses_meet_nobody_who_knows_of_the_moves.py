#!/usr/bin/python3
"""The stores move one at a time. Their backups are started at the old addresses, the live stores are paused, and the only node comes back with a folder from before the moves.
No running process has any trace of the moves."""
import copy
import shutil
import signal
import subprocess
import time

from harness import run, wait_for


def execute(c, statement):
    def attempt():
        with c.connect() as session:
            return session.execute(statement)
    wait_for(statement, attempt)


def check(c):
    [node] = c.nodes
    execute(c, "CREATE TABLE t (id bigint PRIMARY KEY)")
    execute(c, """SELECT snapdex.create_index('t', '{"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"id": {"type": "long"}}}}')""")
    backups = copy.deepcopy(c.stores)
    c.wait_green()
    c.kill(node)
    subprocess.run(["cp", "-a", node["dir"], node["dir"] + "-old"], check=True)
    c.start(node)
    for store, backup in zip(c.stores, backups):
        c.wait_green()
        c.kill(store)
        backup["name"] += "-backup"
        backup["dir"] += "-backup"
        subprocess.run(["cp", "-a", store["dir"], backup["dir"]], check=True)
        own = {store["dir"]: backup["dir"], store["sql"]: "127.0.0.1:0"}
        backup["command"] = [own.get(word, word) for word in backup["command"]]
        c.start(store)
    for number, store in enumerate(c.stores):
        c.wait_green()
        c.kill(store)
        for other in c.stores:
            other["command"] = [word.replace(f":{9650 + number}", f":{9690 + number}") for word in other["command"]]
        c.start(store)
    c.wait_green()
    execute(c, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

    c.kill(node)
    shutil.rmtree(node["dir"])
    shutil.move(node["dir"] + "-old", node["dir"])
    for backup in backups:
        c.start(backup)
    wait_for("the backups to have a leader", lambda: any("leading, as" in c.log(backup) for backup in backups))
    for store in c.stores:
        c.signal(store, signal.SIGSTOP)
    c.start(node)
    wait_for("the node to serve", lambda: c.http("GET", "/_status"))
    end = time.monotonic() + 60
    while time.monotonic() < end:
        status, reply = c.http("GET", "/t/_count", timeout=60)
        assert status != 200 or reply["count"] == 1, f"the node answers from the backups: {reply}"
        time.sleep(.1)


run(check, "--nodes", "1")
