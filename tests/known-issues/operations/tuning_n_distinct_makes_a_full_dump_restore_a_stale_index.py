"""After a column's `n_distinct` is set, a full dump restores a stale index.

Steps: index a partitioned table. Tune the planner's estimate for one column in the usual way, with
`ALTER TABLE … ALTER COLUMN … SET (n_distinct = …)`, which succeeds with no notice. Dump the whole database, and restore
it into a new one.

Expected: the restored index is built by itself. Or else the ALTER is refused.
Got: the restored index stays stale, and `rebuild_index` is refused until somebody gives it a mapping. The
option held the column's mark. Nothing showed before the restore that the backups had been spoilt. On a table without
partitions, `n_distinct_inherited` does the same, and so does `RESET` of either.

CONTROL=1 leaves out the ALTER.
"""
import os
import subprocess
from contextlib import suppress

import psycopg

from harness import run, wait_for

COUNT = "SELECT count(*) FROM snapdex.hits('orders', '{}')"


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE orders (id bigint PRIMARY KEY, customer bigint) PARTITION BY RANGE (id);
        CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (1000);
        INSERT INTO orders SELECT n, n / 5 FROM generate_series(1, 100) n""")
    db.execute("SELECT snapdex.create_index('orders')")
    if not os.environ.get("CONTROL"):
        with suppress(psycopg.errors.FeatureNotSupported):
            db.execute("ALTER TABLE orders ALTER COLUMN customer SET (n_distinct = -0.2)")
    db.execute("ANALYZE orders")
    assert db.execute(COUNT).fetchone() == (100,)

    host, port = c.stores[0]["sql"].split(":")
    login = ["-h", host, "-p", port, "-U", "postgres"]
    dump = subprocess.run(["pg_dump", *login, "postgres"], capture_output=True, check=True).stdout
    db.execute("CREATE DATABASE restored TEMPLATE template0")
    subprocess.run(["psql", *login, "-v", "ON_ERROR_STOP=1", "restored"], input=dump, capture_output=True, check=True)
    restored = c.connect(database="restored")
    with suppress(TimeoutError):
        return wait_for("the restored index", lambda: restored.execute(COUNT).fetchone() == (100,), 30)
    try:
        restored.execute("SELECT snapdex.rebuild_index('orders')")
        reason = "though rebuild_index works"
    except psycopg.Error as error:
        reason = f"and rebuild_index says: {error}"
    raise AssertionError(f"the index of a full dump is still stale after 30 s, {reason}")


run(check, "--postgres")
