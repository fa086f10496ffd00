#!/usr/bin/python3
"""The stores move one at a time, and the node is not given the new addresses. While they are down, empty stores are started at the old ones, and create an index.
The node knows of the moves, but answers from the new database."""
import shutil

from harness import run


def check(c):
    c.create_indexed_table()
    others = c.back_up_stores()
    c.move_stores()
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

    for store, other in zip(c.stores, others):
        c.kill(store)
        other["command"] = [store["sql"] if word == "127.0.0.1:0" else word for word in other["command"]]
    for other in others:
        shutil.rmtree(other["dir"])
        c.start(other)
    c.create_indexed_table()
    c.expect_no_count_but(1)


run(check, "--nodes", "1")
