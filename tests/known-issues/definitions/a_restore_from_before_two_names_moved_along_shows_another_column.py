"""A table that is restored again, from before its mapped column took another's name, shows that other if a third has taken its own.

Steps: index `public`, and dump the table. Drop `note`, give `public` its name, and restore the table over itself. Add a new `public`, and restore the first dump.
Expected: the index shows the column that it always did, or is refused, as it is if the new column has another name (CONTROL=1).
Got: it shows the other. The dump has the very columns that the table had last, so nothing shows its age.
"""
from harness import run
from operations_support import CONTROL, first_count, shell


def check(c):
    c.execute("CREATE TABLE t (id int PRIMARY KEY, note text, public text); INSERT INTO t VALUES (1, 'confidential', 'public')")
    c.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"public": {"type": "keyword"}}}}')""")
    shell(c, "pg_dump --clean --table t -f dump.sql")
    c.execute("ALTER TABLE t DROP note; ALTER TABLE t RENAME public TO note")
    shell(c, "pg_dump --clean --table t -f later.sql; psql -X -v ON_ERROR_STOP=1 -f later.sql")
    first_count(c, "t", 30)
    c.execute(f"ALTER TABLE t ADD {'other' if CONTROL else 'public'} text")
    shell(c, "psql -X -v ON_ERROR_STOP=1 -f dump.sql")
    first_count(c, "t", 30)
    reply = c.http("GET", "/t/_search?timeout=10s")[1]
    assert "confidential" not in str(reply), f"a column that was never mapped is served: {reply['hits']['hits']}"


run(check, "--postgres", "--nodes", "1")
