"""With the connector, a dump of 0a4003d0 loses its index if a column that the index never read has been replaced.

Steps: on 0a4003d0, index only `title`. Replace the unmapped `price` in the usual way (add, drop, rename), and dump.
Upgrade, and restore. (CONTROL=1 leaves `price` alone.)
Expected: the index is rebuilt, as on 0a4003d0 (OLD=1). No mapped column was ever touched.
Got: it is stale for good: "it is not certain which column was [price]".
"""
from connector_support import CONTROL, body, create_index
from names_support import restore_for_connector, run, upgrade_connector
from operations_support import first_count, health, shell


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id bigint PRIMARY KEY, price int, title text); INSERT INTO t VALUES (1, 5, 'lamp')")
    create_index(db, "t", body(title="text"))
    if not CONTROL:
        db.execute("ALTER TABLE t ADD cents bigint; ALTER TABLE t DROP price; ALTER TABLE t RENAME cents TO price")
    shell(c, "pg_dump -f dump")
    upgrade_connector(c)
    first_count(c, "t")
    restore_for_connector(c)
    count = first_count(c, "t", 20)
    assert count == 1, f"a search gets {count[:3]}, and health is {health(c)}"


run(check, "--managed", released=True)
