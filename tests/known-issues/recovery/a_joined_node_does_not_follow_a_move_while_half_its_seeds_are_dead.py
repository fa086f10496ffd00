#!/usr/bin/python3
"""One of a joined node's two seeds dies, the database moves, and the dead seed is then removed. The joined node cannot
learn of that removal, and refuses searches for good."""
import time

from harness import edited, join, run, wait_for


def check(c):
    dead, *others = c.nodes
    [old] = c.stores
    c.create_indexed_table(replicas=2)
    join(c, "127.0.0.1:9400,127.0.0.1:9401")
    c.wait_green()
    c.kill(dead)
    c.kill(old)
    c.stores = [edited(old, {":9650": ":10650"})]
    with c.stopped(*(edited(it, {":9650": ":10650"}) for it in others)):
        c.start(c.stores[0])
    time.sleep(6)
    removal = c.cli("remove", "node-1", timeout=30)
    try:
        wait_for("an answer", lambda: c.http("GET", "/t/_count?timeout=1s")[0] == 200, 25)
    except TimeoutError:
        assert False, (removal.stdout + removal.stderr, c.http("GET", "/_status")[1]["problems"][0]["message"])


run(check, "--stores", "1")
