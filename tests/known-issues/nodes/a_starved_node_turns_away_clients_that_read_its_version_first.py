"""A client that reads the version before its first search cannot search through a starved node.

Version 3 of OpenSearch's Ruby client, which Searchkick uses, sends `GET /` before its first request, and raises unless that
gets a success, 401 or 403. It does so again for each request until one has passed. This script does the same.
Steps: three nodes have addresses of their own. One reads a copy of /proc/stat, by which its host steals half of its time.
(CONTROL=1: none of it.) Nothing is really slowed.
Expected: a new client's searches are answered, as an old client's are.
Got: `GET /` is 503, so the new client sends no search for as long as the node is starved.
RUBY names a Ruby with the gem opensearch-ruby, which is then used in place of the imitation.
"""
import os
import subprocess
import threading
import time

from harness import edited, run, wait_for

STOLEN = 0 if os.environ.get("CONTROL") == "1" else 100
REAL_CLIENT = """require 'opensearch'
    client = OpenSearch::Client.new(url: ARGV[0], transport_options: {headers: {Authorization: ARGV[1]}})
    begin; print client.count(index: 't')['count']; rescue => error; print error.class; end"""


def keep_counting(path):
    with open(path, "r+b", buffering=0) as file:
        began = time.monotonic()
        while True:
            seconds = time.monotonic() - began
            os.pwrite(file.fileno(), f"cpu  {100 * seconds:012.0f} 0 0 0 0 0 0 {STOLEN * seconds:012.0f} 0 0\n".encode(), 0)
            time.sleep(.05)


def count_with_a_new_client(c):
    if ruby := os.environ.get("RUBY"):
        words = [ruby, "-e", REAL_CLIENT, f"http://{c.nodes[0]['http']}", c.authorization["Authorization"]]
        return subprocess.check_output(words, text=True)
    status, _ = c.http("GET", "/")
    return str(c.http("GET", "/t/_count")[1]["count"]) if status in (200, 401, 403) else f"{status} for GET /"


def check(c):
    # The processes of `dev` give way to a new cluster whose nodes are not on loopback addresses.
    changes = {f"127.0.0.1:{9400 + it}": f"10.0.0.{it + 1}:{9400 + it}" for it in range(3)}
    for it in range(3):
        subprocess.run(["ip", "address", "add", f"10.0.0.{it + 1}/32", "dev", "lo"], check=True)
    for process in c.stores + c.nodes:
        c.kill(process)
    c.stores, c.nodes = ([edited(it, {**changes, it["dir"]: it["dir"] + "-new"}) for it in group] for group in (c.stores, c.nodes))
    stat = c.dir / "stat"
    stat.touch()
    threading.Thread(target=keep_counting, args=[stat], daemon=True).start()
    c.nodes[0]["command"][:0] = ["unshare", "--mount", "sh", "-c", f'mount --bind {stat} /proc/stat && exec "$@"', "sh"]
    for process in c.stores + c.nodes:
        c.start(process)
    c.create_indexed_table(replicas=2)
    c.execute("INSERT INTO t VALUES (1)")
    c.wait_green()
    wait_for("the node to judge itself", lambda: not STOLEN or "host steals" in c.log(c.nodes[0]))
    outcomes = set()
    for _ in range(10):
        if c.http("GET", "/t/_count")[1]["count"] != 1:
            raise RuntimeError("a plain search has failed")
        outcomes.add(count_with_a_new_client(c))
        time.sleep(1)
    assert outcomes == {"1"}, f"the node answers searches, but for 10 s each new client got {outcomes}"


run(check, "--stores", "1", "--nodes", "3")
