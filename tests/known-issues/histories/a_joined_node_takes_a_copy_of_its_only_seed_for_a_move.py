#!/usr/bin/python3
"""A node has joined through the only founding node. That one stops, and a staging copy's node takes its name and address.
This looks like a move of the database, so the joined node follows it, although the live store is up."""
from harness import edited, join, run


def check(c):
    c.create_indexed_table()
    c.execute("INSERT INTO t VALUES (1), (2) ON CONFLICT DO NOTHING")
    join(c, "127.0.0.1:9400")
    [backup] = c.back_up_stores()
    c.execute("DELETE FROM t WHERE id = 2")
    c.wait_green()

    founder = c.nodes[1]
    c.kill(founder)
    elsewhere = {":9650": ":10650", ":920": ":1020", "/node-": "/staging-node-"}
    for process in backup, founder:
        c.start({**edited(process, elsewhere), "name": f"staging-{process['name']}"})
    c.expect_no_count_but(1, seconds=40)


run(check, "--stores", "1", "--nodes", "1")
