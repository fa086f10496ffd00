"""While a node can open no file, each step of a search that takes memory sleeps for 100 ms, and holds up the others.

Steps: four clients with open connections ask for pages of 200 KB, and one asks for a count. The node's limit on open files is
then lowered to what it has, as if something had used them up. (CONTROL=1 leaves it.)
Expected: the searches take about as long as before.
Got: the governor cannot open /proc/self/status, so it never renews the requests' limits.
"""
import json
import os
import resource
import statistics
import threading
import time
from http.client import HTTPConnection

from harness import run


def check(c):
    c.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text)")
    c.execute("INSERT INTO t VALUES " + ", ".join(f"({it}, '{'word ' * 400}')" for it in range(100)))
    c.execute("""SELECT snapdex.create_index('t', '{"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"a": {"type": "text"}}}}')""")
    c.wait_green()
    counts, pages, done = [], [], threading.Event()

    def ask(size, seconds):
        web = HTTPConnection(c.nodes[0]["http"], timeout=60)
        while not done.is_set():
            began = time.monotonic()
            web.request("POST", "/t/_search", json.dumps({"size": size}), {"Content-Type": "application/json", **c.authorization})
            web.getresponse().read()
            seconds.append(time.monotonic() - began)
            time.sleep(.02)

    def medians():
        counts.clear(), pages.clear()
        time.sleep(8)
        return [round(statistics.median(it or [8]) * 1000, 1) for it in (counts, pages)]

    for client in [(0, counts)] + [(100, pages)] * 4:
        threading.Thread(target=ask, args=client, daemon=True).start()
    before = medians()
    if os.environ.get("CONTROL") != "1":
        pid = c.pid(c.nodes[0])
        used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
        limit = min(set(range(len(used) + 1)) - used)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
    time.sleep(3)
    after = medians()
    done.set()
    time.sleep(1)
    assert all(now < 5 * then + 50 for then, now in zip(before, after)), f"a count and a page took {before} ms, and now take {after}"


run(check, "--stores", "1", "--nodes", "1", env={"SNAPDEX_MEMORY": "1024", "SNAPDEX_CORES": "4"})
