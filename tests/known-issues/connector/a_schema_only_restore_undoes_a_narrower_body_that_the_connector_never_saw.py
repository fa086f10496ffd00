"""With the connector, a `--schema-only` restore undoes a narrower body that was given while the connector was down.

The index maps `note` and `email`, and the schema is dumped. While the connector is down, `rebuild_index` commits a body without `email`.
The schema is restored with --clean, and the connector is started and adopted as the manual says. A row is inserted.
Expected: the index lacks `email`, or asks for a body.
Got: it shows `email` again, and nothing says that a body was undone.
CONTROL=1 gives the body while the connector runs.
"""
from connector_support import await_upkeep, build, connector, run
from harness import wait_for
from operations_support import CONTROL, call, keywords, shell, shown


def check(c):
    db, process = c.connect(), connector(c)
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text, email text)")
    build(db, "create_index", "t", keywords("note", "email"))
    await_upkeep()
    shell(c, "pg_dump --schema-only --clean --if-exists -f schema.sql postgres")
    if CONTROL:
        build(db, "rebuild_index", "t", keywords("note"))
        await_upkeep()
    c.kill(process)
    if not CONTROL:
        call(db, "rebuild_index", "t", keywords("note"))
    shell(c, "psql -U administrator -v ON_ERROR_STOP=1 -f schema.sql postgres")
    c.start(process)
    address = process["command"][process["command"].index("--stores") + 1].split("=")[1]
    wait_for("adopt", lambda: c.cli("adopt", address, "--accept-loss").returncode == 0)
    db.execute("INSERT INTO t VALUES (1, 'public', 'PRIVATE')")
    found = shown(c, "t", seconds=40)
    assert "PRIVATE" not in str(found), f"the last body that was committed lacks email, and the index shows {found}"


run(check, "--nodes", "1")
