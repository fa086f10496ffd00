"""What the cases about known issues share."""
import json
import os
import subprocess
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path

import psycopg

from harness import copy_folder, edited, wait_for
from standbys_support import session

CONTROL = os.environ.get("CONTROL") == "1"


def drop_packets(*rules):
    chain = "chain out { type filter hook output priority 0; " + "".join(f"{rule} drop; " for rule in rules) + "}"
    subprocess.run(["nft", "-f", "-"], input=f"table inet cut {{ {chain}; }}", text=True, check=True)


def heal():
    subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)


def commits(c, server, statement):
    """Whether this server acknowledges the statement."""
    with suppress(psycopg.Error), session(c, server) as db:
        db.execute("SET snapdex.timeout = '3s'")
        db.execute(statement)
        return True
    return False


def eventually(condition, seconds):
    with suppress(TimeoutError):
        return wait_for("it", condition, seconds)


def fresh_count(c, node=0):
    """The rows of `t` by a search over HTTP, or None if that is refused."""
    with suppress(OSError):
        return c.http("GET", "/t/_count?timeout=2s", node=node)[1].get("count")


def health(c, node=0):
    return c.http("GET", "/_cluster/health", node=node)[1].get("status")


def copy_to_another_address(server):
    """A copy of a stopped PostgreSQL, ready to be started."""
    copy = edited(server, {server["dir"]: server["dir"] + "-moved", ":9600": ":9610", ":9650": ":9660"})
    copy["name"] += "-moved"
    copy_folder(server["dir"], copy["dir"])
    return copy


def in_background(action):
    future = Future()

    def work():
        try:
            future.set_result(action())
        except Exception as error:  # noqa: BLE001 - The future passes it on.
            future.set_exception(error)
    threading.Thread(target=work, daemon=True).start()
    return future


def wait_until_blocked(c, db):
    wait_for("a lock wait", lambda: c.execute(f"SELECT 1 FROM pg_locks WHERE pid = {db.info.backend_pid} AND NOT granted"))


def watch_memory(c, ceiling=3000):
    """A list whose one number is the most anonymous memory, in MiB, that any node has had. A node is killed at the ceiling."""
    peak, pids = [0], [c.pid(node) for node in c.nodes]

    def watch():
        while not time.sleep(.01):
            for pid in pids:
                with suppress(OSError, IndexError):
                    used = int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
                    peak[0] = max(peak[0], used)
                    if used > ceiling:
                        os.kill(pid, 9)
    in_background(watch)
    return peak


def create_index(db, table, body):
    db.execute("SELECT snapdex.create_index(%s, %s)", [table, json.dumps(body)])
