"""alter_index gives the index up and rebuilds it, if one of its shards is down for 20 s.

Steps: a node with a shard's only replica is down for 40 s, and the table is written meanwhile. An alias is given with
alter_index. (CONTROL=1 leaves that out.) The node comes back with its folder.
Expected: the index serves again, with no rebuild.
Got: "index [t] is given up: it is outdated, and a shard of it is down", and a whole rebuild.
"""
import time

from connector_support import CONTROL, answer, body, builds, create_index, run


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    c.wait_green()
    create_index(db, "t", body({"number_of_shards": 3, "number_of_replicas": 0}, id="long"))
    time.sleep(1)
    before = builds(c)
    with c.stopped(c.nodes[2]):
        db.execute("INSERT INTO t SELECT generate_series(2, 50)")
        if not CONTROL:
            db.execute("""SELECT snapdex.alter_index('t', '{"aliases": {"shop": {}}}')""")
        time.sleep(40)
    assert answer(c, "t", seconds=60)["hits"]["total"]["value"] == 50
    time.sleep(3)
    assert builds(c) == before, "the index was given up and rebuilt for the sake of an alias"


run(check)
