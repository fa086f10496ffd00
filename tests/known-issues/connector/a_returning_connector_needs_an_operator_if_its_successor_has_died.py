"""If a second connector takes over and then dies, the first one cannot go on when it returns.

1. A second connector stands by. The first is killed, and the second takes over.
2. The second is killed. The first starts again, with its folder, at its address, and on the same database.

Expected: searches are answered again within 40 s.
Got: they are still refused, and the status asks for `snapdex adopt`.
CONTROL=1 starts the first one, and lets it enrol, before the second is killed.
"""
import time

from connector_support import CONTROL, connector, create_index, run
from harness import edited, wait_for
from known_support import eventually, fresh_count
from standbys_support import address, status


def check(c):
    db, first = c.connect(), connector(c)
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY); INSERT INTO t VALUES (1)")
    create_index(db, "t")
    dblink = first["command"][first["command"].index("--dblink") + 1]
    second = edited(first, {first["name"]: "second", address(first): "127.0.0.1:9670", dblink: "127.0.0.1:9671"})
    second["command"][1] = "connector"

    def stand_by(process):
        c.start(process)
        wait_for("a connector to enrol", lambda: address(process) in status(c)["database"]["standbys"])
        time.sleep(3)
    stand_by(second)
    c.kill(first)
    db.execute("INSERT INTO t VALUES (2)")
    wait_for("the second to take over", lambda: fresh_count(c) == 2)
    if CONTROL:
        stand_by(first)
    c.kill(second)
    if not CONTROL:
        c.start(first)
    assert eventually(lambda: fresh_count(c) == 2, 40), f"searches are still refused after 40 s: {status(c)['problems']}"


run(check)
