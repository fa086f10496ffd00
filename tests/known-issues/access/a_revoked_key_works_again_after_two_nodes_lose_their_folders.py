"""A revoked key comes back to life, and a new one is lost, although the database's copy of the map has both changes.

1. Issue the key `leaked`. Stop node-1.
2. Revoke `leaked`, and issue `replacement`. Both are acknowledged.
3. node-2 and node-3 lose their folders. Start all three. PostgreSQL runs throughout.

Expected: `leaked` never gets 200, and `replacement` never 401.
Got: `leaked` searches again, and `replacement` is unknown. CONTROL=1 loses node-1's folder too, and both keys are right.
"""
import shutil

from clients_support import CONTROL, scoped_key
from harness import run, wait_for


def check(c):
    c.create_indexed_table(replicas=2)
    leaked = scoped_key(c, "leaked", indexes=["t"])
    wait_for("node-1 to know the key", lambda: c.http("GET", "/t/_count", headers=leaked)[0] == 200)
    c.wait_green()
    with c.stopped(c.nodes[0]):
        c.nodes.reverse()
        wait_for("the revocation", lambda: c.http("DELETE", "/_keys/leaked")[0] in (200, 404))
        replacement = scoped_key(c, "replacement", indexes=["t"])
        with c.stopped(*c.nodes[:2]):
            for node in c.nodes[:3 if CONTROL else 2]:
                shutil.rmtree(node["dir"])

    wait_for("searches", lambda: c.http("GET", "/t/_count?timeout=2s")[0] == 200, 120)
    statuses = [c.http("GET", "/t/_count", headers=key)[0] for key in (leaked, replacement)]
    assert statuses[0] != 200 and statuses[1] != 401, f"the revoked key gets {statuses[0]}, and its replacement {statuses[1]}"


run(check, "--postgres")
