"""After every node has lost its folder and come back at a new address, the database finds them at most until its next restart.

1. All three nodes are killed, and started under their names with empty folders, at new addresses. PostgreSQL runs on, and its settings stay.
2. The index is rebuilt by itself.
3. PostgreSQL is restarted.

Expected: commits and searches work after step 2 and after step 3, and health is green.
Got: after step 3 PostgreSQL dials only the old addresses, though its saved map has the new ones and the nodes are connected to it.
It "waits for the search cluster's map to grant it the epoch" for good, while the status shows every node as up. Sometimes it finds only one or two of them
in step 2 already, and then health stays yellow or the rebuild never succeeds.
CONTROL=1 keeps the nodes' folders, so that they need `snapdex admit` instead.
"""
import shutil
import time
from contextlib import suppress

from core_support import IS_CONTROL, health
from harness import edited, run, wait_for
from operations_support import error_of
from standbys_support import shut_down, start


def expect_service(c, key, when):
    write = f"INSERT INTO t VALUES ({key}) ON CONFLICT DO NOTHING"
    with suppress(TimeoutError):
        return wait_for("service", lambda: not error_of(c, write) and c.http("GET", "/t/_count")[1].get("count") == key, 60)
    raise AssertionError(f"a minute {when}, a write gets: {error_of(c, write) or 'no error'}; the health is {health(c)}")


def check(c):
    [server] = c.stores
    c.create_indexed_table(replicas=2)
    c.wait_green()
    for node in c.nodes:
        c.kill(node)
    c.nodes = [edited(node, {":940": ":941"}) for node in c.nodes]
    for node in c.nodes:
        if not IS_CONTROL:
            shutil.rmtree(node["dir"])
        c.start(node)
    time.sleep(3)
    c.cli("admit")
    expect_service(c, 1, "after the nodes came back")
    time.sleep(5)
    shut_down(c, server)
    start(c, server)
    expect_service(c, 2, "after PostgreSQL's restart")
    with suppress(TimeoutError):
        c.wait_green()
    assert health(c)["status"] == "green", f"with every member up, the health is {health(c)}"


run(check, "--postgres")
