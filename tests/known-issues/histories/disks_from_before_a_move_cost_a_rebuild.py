#!/usr/bin/python3
"""One of a shard's three nodes is replaced. It comes back while the new one is paused, and the other two have disks from before that move.
The old three form the shard again. It is given up and rebuilt, although the new node's replica is intact."""
import signal

from harness import copy_folder, replace_folder, run, wait_for


def check(c):
    def status():
        return c.http("GET", "/_status", node=c.nodes.index(restored[0]))[1]

    def holders(status):
        names = [replica["node"] for replica in status["indexes"][0]["shards"][0]["replicas"]]
        return [node for node in c.nodes if node["name"] in names]

    c.create_indexed_table(replicas=2)
    c.wait_green()
    before = c.http("GET", "/_status")[1]
    *restored, replaced = holders(before)
    [newcomer] = [node for node in c.nodes if node not in holders(before)]
    for node in restored:
        with c.stopped(node):
            copy_folder(node["dir"], node["dir"] + "-backup")
        c.wait_green()
    c.kill(replaced)
    c.cli("settings", "--replace-after", "2s").check_returncode()
    wait_for("the replacement", lambda: replaced not in holders(now := status()) and not now["moves"])
    c.cli("settings", "--replace-after", "5m").check_returncode()
    c.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
    with c.stopped(*c.stores):  # The next incarnation cannot send that change again.
        pass

    c.signal(newcomer, signal.SIGSTOP)
    with c.stopped(*restored):
        for node in restored:
            replace_folder(node, node["dir"] + "-backup")
    c.start(replaced)

    def is_lost():
        return "is lost" in c.log(c.stores[0])

    wait_for("the old three to elect a leader", lambda: is_lost() or any(index["shards"][0]["leader"] for index in status().get("indexes", [])))
    c.signal(newcomer, signal.SIGCONT)
    c.execute("INSERT INTO t VALUES (2) ON CONFLICT DO NOTHING")
    c.wait_green()
    assert not is_lost(), "the index was rebuilt, although one replica was intact"


run(check, "--nodes", "4", "--stores", "1")
