#!/usr/bin/python3
"""A node has joined with `--join primary,standby`, and the only founding node is dead. A copy runs briefly at the standby's address.
The node rightly refuses searches, but goes on refusing after the copy has stopped, as if a promoted standby were restarting."""
import time

from harness import edited, join, run, wait_for


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t VALUES (1)")
    [founder] = c.nodes
    second = edited(founder, {"node-1": "node-2", ":9200": ":9201"})
    second["command"][second["command"].index("--nodes"):] = ["--address", "127.0.0.1:9401", "--join", "127.0.0.1:9650"]
    c.start(second)
    join(c, "127.0.0.1:9650,127.0.0.1:10650")
    wait_for("the nodes to join", lambda: len(c.http("GET", "/_status")[1]["nodes"]) == 3)
    [backup] = c.back_up_stores()
    c.wait_green()
    c.kill(founder)

    def refuses():
        return "uses no database" in str(c.http("GET", "/_status")[1]["problems"])

    drill = edited(backup, {":9650": ":10650"})
    c.start(drill)
    wait_for("the node to refuse", refuses)
    c.kill(drill)
    time.sleep(15)
    assert not refuses(), "the node still refuses, 15 s after the copy has stopped"


run(check, "--stores", "1", "--nodes", "1")
