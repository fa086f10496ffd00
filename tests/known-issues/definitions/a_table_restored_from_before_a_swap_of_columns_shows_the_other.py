"""A table that is restored from before two of its columns swapped names shows the column that was never mapped.

Steps: index `note`, and dump only the table. Swap the names of `note` and `private`. Restore the dump with --clean.
Expected: the index shows the column that it always did, or is refused.
Got: it shows the other. Its definition has followed the swap, and knows the restored columns only by their names.
CONTROL=1 takes the dump after the swap.
"""
from harness import run
from operations_support import CONTROL, first_count, shell

DUMP = "pg_dump --clean --table t -f t.sql"


def check(c):
    c.execute("CREATE TABLE t (id int PRIMARY KEY, note text, private text); INSERT INTO t VALUES (1, 'public', 'confidential')")
    c.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"note": {"type": "keyword"}}}}')""")
    shell(c, DUMP)
    c.execute("ALTER TABLE t RENAME note TO spare; ALTER TABLE t RENAME private TO note; ALTER TABLE t RENAME spare TO private")
    if CONTROL:
        shell(c, DUMP)
    shell(c, "psql -X -v ON_ERROR_STOP=1 -f t.sql")
    first_count(c, "t", 15)
    reply = c.http("GET", "/t/_search?timeout=2s")[1]
    assert "confidential" not in str(reply), f"a column that was never mapped is served: {reply['hits']['hits']}"


run(check, "--postgres")
