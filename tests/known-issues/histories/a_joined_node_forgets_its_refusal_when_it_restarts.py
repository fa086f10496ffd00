#!/usr/bin/python3
"""A node has joined through the store and node-1. The database moves, node-1 is told, and the old database runs again.
The joined node rightly refuses searches. But if it restarts while node-1 is down, it answers from the old database."""
import time

from harness import copy_folder, edited, run, wait_for


def check(c):
    founders, [old] = c.nodes[:], c.stores
    joined = edited(founders[0], {"node-1": "node-4", ":9200": ":9203"})
    joined["command"][joined["command"].index("--nodes"):] = ["--address", "127.0.0.1:9403", "--join", "127.0.0.1:9650,127.0.0.1:9400"]
    c.start(joined)
    c.nodes.insert(0, joined)
    wait_for("the node to join", lambda: len(c.http("GET", "/_status")[1]["nodes"]) == 4)
    c.create_indexed_table(replicas=3)
    c.execute("INSERT INTO t VALUES (1), (2)")
    c.wait_green()
    time.sleep(3)

    elsewhere = {"/store-1": "/standby", ":96": ":106"}
    c.stores = [new] = [edited(old, elsewhere)]
    c.kill(old)
    copy_folder(old["dir"], new["dir"])
    c.start(new)
    founders = [edited(it, elsewhere) for it in founders]
    with c.stopped(*founders):
        time.sleep(.2)
    c.start(old)
    wait_for("the node to refuse", lambda: "uses no database" in str(c.http("GET", "/_status")[1]["problems"]))
    c.execute("DELETE FROM t WHERE id = 2")

    with c.stopped(joined):
        c.kill(founders[0])
    c.expect_no_count_but(1, seconds=20)


run(check, "--stores", "1")
