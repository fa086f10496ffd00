"""With the connector, an index's definition is lost if its table is restored over itself from a dump that is older than the index.

A table is dumped, indexed, and restored with `pg_restore --clean`.
Expected: the index comes back, or is kept as stale.
Got: there is no such index.
CONTROL=1 takes the dump after the build.
"""
from connector_support import CONTROL, await_upkeep, create_index, run
from operations_support import first_count, shell

DUMP = "pg_dump --format custom --table t --file dump postgres"


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    shell(c, DUMP)
    create_index(db, "t")
    await_upkeep()
    if CONTROL:
        shell(c, DUMP)
    shell(c, "pg_restore --clean --dbname postgres dump")
    await_upkeep()
    count = first_count(c, "t", seconds=20)
    assert not str(count).startswith("404"), f"a search gets {count}"


run(check, "--nodes", "1")
