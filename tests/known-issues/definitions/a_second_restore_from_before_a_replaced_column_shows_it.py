"""A table that is restored twice, the second time from before its mapped column took another's name, shows that other.

Steps: index `public`, and dump the table. Drop `note`, give `public` its name, and dump again. Restore the second dump, and then the first.
Expected: the index shows the column that it always did, or is refused, as it is without the first restore (CONTROL=1).
Got: it shows the other. The restored table has no trace of the dropped column, so the first dump seems to fit.
"""
from harness import run
from operations_support import CONTROL, first_count, shell


def check(c):
    c.execute("CREATE TABLE t (id int PRIMARY KEY, note text, public text); INSERT INTO t VALUES (1, 'confidential', 'public')")
    c.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"public": {"type": "keyword"}}}}')""")
    shell(c, "pg_dump --clean --table t -f first.sql")
    c.execute("ALTER TABLE t DROP note; ALTER TABLE t RENAME public TO note")
    shell(c, "pg_dump --clean --table t -f second.sql")
    for dump in ["first"] if CONTROL else ["second", "first"]:
        shell(c, f"psql -X -v ON_ERROR_STOP=1 -f {dump}.sql")
        first_count(c, "t", 30)
    reply = c.http("GET", "/t/_search?timeout=10s")[1]
    assert "confidential" not in str(reply), f"a column that was never mapped is served: {reply['hits']['hits']}"


run(check, "--postgres", "--nodes", "1")
