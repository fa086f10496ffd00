#!/usr/bin/python3
"""Every node is cloned by a snapshot of its disk, while no standby is enrolled, and the clones start at other addresses while the originals are down, but the clones' --stores still names the original database. They take its cluster's id
and run a second map. When an original node then restarts, its peers and the database take its clone for it."""
import os
import time

from harness import copy_folder, run

ROWS = 100


def clone(node):
    def edit(word):
        return word.replace(node["dir"], node["dir"] + "-clone").replace(":1900", ":2900").replace(":1920", ":2920")

    return {"name": node["name"] + "-clone", "dir": edit(node["dir"]), "command": [edit(word) for word in node["command"]]}


def check(c):
    def expect_answers(nodes):
        for node in nodes:
            status, reply = c.http("GET", "/t/_count?timeout=10s", node=node)
            assert status == 200, f"{c.nodes[node]['name']} of the original cluster answers {status}"
            assert reply["count"] == ROWS, f"{c.nodes[node]['name']} counts {reply['count']} of {ROWS} rows"

    c.create_indexed_table(replicas=2)
    clones = [clone(node) for node in c.nodes]
    for node, its_clone in zip(c.nodes, clones):
        c.wait_green()
        with c.stopped(node):
            # A snapshot keeps the files' birth times, so the original stands for it.
            os.rename(node["dir"], its_clone["dir"])
            copy_folder(its_clone["dir"], node["dir"])
    c.execute(f"INSERT INTO t SELECT generate_series(1, {ROWS}) ON CONFLICT DO NOTHING")
    with c.stopped(*c.nodes):
        for its_clone in clones:
            c.start(its_clone)
        time.sleep(6)  # The clones elect their leaders.
    expect_answers(range(3))

    for node in c.nodes:
        with c.stopped(node):
            time.sleep(3)  # The others look for it at its clone's address.
        time.sleep(3)
        expect_answers(range(3))
    joined = [it["name"] for it in clones if "reached store-1" in c.log(it)]
    assert not joined, f"these clones have joined the original database: {joined}"


run(check, "--postgres", "--port", "19000")
