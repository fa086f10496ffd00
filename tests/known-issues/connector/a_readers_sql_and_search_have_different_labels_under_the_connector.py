"""With the connector, a label is renamed while a READ COMMITTED reader's transaction is open. Its next prepared statement has the old label in SQL, and the new one in its search.

PostgreSQL prints labels from a cache that it refreshes only at a new lock. The extension waits for such readers, and the connector neither waits nor refuses.
CONTROL=1 has the reader begin again.
"""
import psycopg

from connector_support import CONTROL, answer, create_index, run, sources


def check(c):
    db, reader = c.connect(), c.connect()
    db.execute("CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (id int PRIMARY KEY, state state); INSERT INTO t VALUES (1, 'new')")
    create_index(db, "t")
    both = "SELECT (SELECT json_agg(t) FROM t), snapdex.search('t', '{}')"
    reader.prepare_threshold = 0
    reader.execute("BEGIN")
    for _ in range(3):
        reader.execute(both)
    db.execute("ALTER TYPE state RENAME VALUE 'new' TO 'unused'")
    answer(c, "t")
    if CONTROL:
        reader.execute("COMMIT AND CHAIN")
    try:
        rows, reply = reader.execute(both).fetchone()
    except psycopg.Error as refusal:
        return print("refused:", refusal)
    assert sources(reply) == rows, f"one statement has {rows} in SQL, and {sources(reply)} in its search"


run(check)
