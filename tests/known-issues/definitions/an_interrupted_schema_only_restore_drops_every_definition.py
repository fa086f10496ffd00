"""A `--schema-only --clean` restore that ends just after its DROP EXTENSION loses every definition.

Steps: run the restore up to its CREATE EXTENSION, and then run all of it in a new session.
Expected: the tables that it replaces keep their definitions, so the index counts 10 rows.
Got: 404. Only the first session's memory had them while there was no snapdex.indexes.
CONTROL=1 interrupts it just before its DROP EXTENSION.
"""
from harness import run
from operations_support import CONTROL, first_count, shell


def check(c):
    c.create_indexed_table(replicas=2)
    shell(c, "pg_dump --schema-only --clean --if-exists -f schema.sql")
    shell(c, f"sed '/^{'DROP' if CONTROL else 'CREATE'} EXTENSION/,$d' schema.sql | psql -X -v ON_ERROR_STOP=1")
    shell(c, "psql -X -v ON_ERROR_STOP=1 -f schema.sql")
    c.execute("INSERT INTO t SELECT generate_series(1, 10)")
    assert c.execute("SELECT name FROM snapdex.indexes"), "snapdex.indexes is empty"
    count = first_count(c, "t", 20)
    assert count == 10, f"a count gets {count}"


run(check, "--postgres")
