"""With the extension, a view's definition of cb9dfb1e or earlier passes for a part of a full dump if `pg_restore --data-only` loads it with several jobs.

On that release, a view has no condition, and the schema is dumped. It then gets `WHERE is_public` and an index, and the
database is dumped. After the upgrade, a new database gets the older schema, and then that dump's data.
Expected: the index asks for a body.
Got: it shows the private row.
CONTROL=1 loads the data with one job.
"""
import harness
from operations_support import CONTROL, call, keywords, run_released, shell, shown, upgrade


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, note text, is_public bool); INSERT INTO t VALUES (1, 'PRIVATE', false)")
    db.execute("DROP FUNCTION IF EXISTS snapdex.scan; CREATE VIEW v AS SELECT id, note FROM t")
    shell(c, "pg_dump --schema-only -f older.sql postgres")
    db.execute("CREATE OR REPLACE VIEW v AS SELECT id, note FROM t WHERE is_public")
    call(db, "create_index", "v", keywords("note"))
    shell(c, "pg_dump --format custom -f dump postgres")
    upgrade(c)
    shell(c, f"createdb copy; psql -f older.sql copy; pg_restore --data-only --jobs {1 if CONTROL else 2} --dbname copy dump")
    found = shown(c, "copy.v", seconds=20)
    assert "PRIVATE" not in str(found), f"the index never had this row, and shows {found}"


harness.RELEASED = harness.RELEASED.with_name("cb9dfb1e")
run_released(check, "--postgres", "--nodes", "1")
