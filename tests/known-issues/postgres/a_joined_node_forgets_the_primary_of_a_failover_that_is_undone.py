#!/usr/bin/python3
"""A failover is undone, because a firewall keeps the joined nodes from the new primary. They have forgotten the old
primary's address, and never call it again."""
import os
import shutil
import signal
import subprocess
import time

from harness import edited, run, wait_for


def check(c):
    founders, [old] = c.nodes[:], c.stores
    c.create_indexed_table(replicas=2)
    for n in 3, 4, 5:
        joined = edited(founders[0], {"node-1": f"node-{n + 1}", ":9200": f":920{n}"})
        joined["command"][joined["command"].index("--nodes"):] = [
            "--address", f"127.0.0.1:940{n}", "--join", "127.0.0.1:9400,127.0.0.1:9401,127.0.0.1:9402"]
        c.start(joined, group=1235)
        c.nodes.append(joined)
        wait_for("the node to join", lambda: c.http("GET", "/t/_count", node=n)[0] == 200)
    time.sleep(3)  # The store saves the roster.
    subprocess.run(["nft", "add table ip f; add chain ip f o { type filter hook output priority 0; }; "
                    "add rule ip f o meta skgid 1235 tcp dport 10650 reject with tcp reset"], check=True)

    elsewhere = {"/store-1": "/standby", ":96": ":106"}
    c.stores = [new] = [edited(old, elsewhere)]
    os.mkdir(new["dir"])
    shutil.copy(f"{old['dir']}/store.conf", new["dir"])
    subprocess.run(["pg_basebackup", "-R", "-cfast", "-h127.0.0.1", "-p9600", "-Upostgres", f"-D{new['dir']}/data"], check=True)
    c.start(new)
    c.execute("SELECT 1")

    def switch(stopped, nodes, start):
        c.signal(stopped, signal.SIGINT)
        wait_for("the primary to stop", lambda: not c.is_alive(stopped))
        start()
        for node in nodes:
            with c.stopped(node):
                time.sleep(.2)
        time.sleep(8)

    switch(old, [edited(it, elsewhere) for it in founders], lambda: c.execute("SELECT pg_promote()"))
    c.stores = [old]
    switch(new, founders, lambda: c.start(old))
    subprocess.run(["nft", "flush ruleset"], check=True)
    try:
        with c.connect(options="-c statement_timeout=20s") as session:
            session.execute("SELECT snapdex.rebuild_index('t')")
            session.execute("INSERT INTO t SELECT generate_series(1, 100)")
        c.wait_green(30)
    except Exception as error:
        assert False, f"{error}: {c.http('GET', '/_status')[1]['problems']}"


run(check, "--postgres")
