"""Two stores' file systems are rolled back to snapshots. The third store and the node were down during a commit, which is lost silently."""
import os
import shutil
import subprocess
import time

from harness import run, wait_for


def sql(c, text):
    def once():
        with c.connect() as db:
            result = db.execute(text)
            return [result.fetchall() if result.description else None]
    return wait_for(text, once)[0]


def take_snapshot(folder):
    """A copy that keeps the birth times that a store looks at. It never writes to these files again."""
    subprocess.run(["cp", "-a", folder, f"{folder}.snapshot"], check=True)
    for file in "log/birthmark", "log/log/reach":
        os.remove(f"{folder}.snapshot/{file}")
        os.link(f"{folder}/{file}", f"{folder}.snapshot/{file}")


def check(c):
    sql(c, "CREATE TABLE t (id bigint PRIMARY KEY)")
    c.wait_green()
    for process in c.stores + c.nodes:
        c.kill(process)
    for store in c.stores:
        take_snapshot(store["dir"])
        c.start(store)
    sql(c, "SELECT id FROM t")
    c.kill(c.stores[2])
    sql(c, "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")

    for store in c.stores[:2]:
        c.kill(store)
        shutil.rmtree(store["dir"])
        os.rename(f"{store['dir']}.snapshot", store["dir"])
    for process in c.stores + c.nodes:
        c.start(process)
    time.sleep(10)
    health = wait_for("the health", lambda: c.http("GET", "/_cluster/health")[1])
    assert "accept-loss" in str(health) or sql(c, "SELECT id FROM t"), f"the commit is gone, and health is {health['status']}"


run(check, "--nodes", "1")
