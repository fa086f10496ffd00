"""With the connector, a column that is given a dropped namesake's mark while no connector runs passes for that column after a restore.

The index maps `note`, and the schema is dumped. While the connector is down, `note` is dropped, a private `note` is added, the older
schema file is run over the table, and the table is dumped and restored. That dump's schema is just the same as the first one's.
Expected: the index asks for a body.
Got: it shows the private column.
CONTROL=1 does not run the schema file.
"""
from connector_support import await_upkeep, build, connector, run
from operations_support import CONTROL, keywords, shell, shown


def check(c):
    db, process = c.connect(), connector(c)
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'public')")
    build(db, "create_index", "t", keywords("note"))
    await_upkeep()
    shell(c, "pg_dump --schema-only --table t -f schema.sql postgres")
    c.kill(process)
    db.execute("ALTER TABLE t DROP note, ADD note text DEFAULT 'PRIVATE'")
    if not CONTROL:
        shell(c, "psql -f schema.sql postgres")
    shell(c, "pg_dump --format custom --table t -f dump postgres; pg_restore --clean --dbname postgres dump")
    c.start(process)
    found = shown(c, "t", seconds=20)
    assert "PRIVATE" not in str(found), f"the index never had this column, and shows {found}"


run(check, "--nodes", "1")
