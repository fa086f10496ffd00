"""A drain never ends if an index's replicas are raised meanwhile, and nothing says why.

One of four nodes is being drained. Meanwhile an index's owner raises its number_of_replicas from 2 to 3 with snapdex.alter_index.
Expected: the call is refused, or the drain ends, or the drain or the status says why it cannot.
Got: the moves that had begun finish, and no other begins. The drain waits for ever, while health is green and the status has no problem.
CONTROL=1 leaves the replicas alone.
"""
import subprocess
import time

import harness
from harness import wait_for
from operations_support import CONTROL, attempt, call


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, x text); INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 100000) g")
    call(db, "create_index", "t", {"settings": {"number_of_shards": 24}})
    c.wait_green()
    c.cli("settings", "--copy-rate", "1MiB")
    drain = subprocess.Popen([harness.BINARY, "drain", "node-4", "--dir", c.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    status = lambda: c.http("GET", "/_status")[1]
    wait_for("the drain to begin", lambda: status()["nodes"][3]["state"] != "serving")
    if not CONTROL:
        attempt(db, """SELECT snapdex.alter_index('t', '{"settings": {"number_of_replicas": 3}}')""")
    end = time.monotonic() + 200
    idle_since = time.monotonic()
    while drain.poll() is None and time.monotonic() < end:
        now = status()
        if any("node-4" in it["message"] for it in now["problems"]):
            return
        if now["moves"]:
            idle_since = time.monotonic()
        assert time.monotonic() - idle_since < 45, (f"nothing has moved for 45 s, node-4 still has {now['nodes'][3]['replicas']} replicas and the drain "
                                                    f"waits; health is {now['health']}, and the problems are {now['problems']}")
        time.sleep(.5)
    wait_for("the drain to end", lambda: drain.poll() is not None, 1)


harness.run(check, "--postgres", "--nodes", "4")
