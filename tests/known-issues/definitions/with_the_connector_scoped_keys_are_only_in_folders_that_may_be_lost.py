"""With the connector, every scoped key is lost if the nodes and the connector all restart with empty folders, as containers do.

The database is untouched. It is C7 with no restore.
Expected: "The database has a copy" of the keys, and the connector's "own folder can be lost" (docs/managed.md).
Got: the index is rebuilt, and the key gets 401.
CONTROL=1 keeps the connector's folder.
"""
import shutil

from connector_support import CONTROL, answer, connector, create_index, run
from harness import wait_for


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
    create_index(db, "t")
    key = c.cli("keys", "create", "shop", "--indexes", "t").stdout.strip()
    with c.stopped(*c.nodes, connector(c)):
        for process in c.nodes if CONTROL else [*c.nodes, connector(c)]:
            shutil.rmtree(process["dir"])
    wait_for("the rebuild", lambda: answer(c, "t"))
    status, _ = c.http("GET", "/t/_count", headers={"Authorization": f"Bearer {key}"})
    assert status == 200, f"the key gets {status}, and the cluster has {c.http('GET', '/_keys')[1]}"


run(check)
