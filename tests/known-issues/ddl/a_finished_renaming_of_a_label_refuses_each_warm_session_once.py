"""Long after a label of t's enum was renamed, each session that has a function's plan for ANOTHER indexed table gets 42P01 once.
Nothing runs concurrently. CONTROL=1 renames nothing.
"""
import harness
from known_support import *


def check(c):
    db = c.connect()
    db.execute("CREATE TYPE grade AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, grade grade); CREATE TABLE y (id int PRIMARY KEY)")
    for table in "ty":
        create_index(db, table, {})
    db.execute("""CREATE FUNCTION report() RETURNS int STABLE LANGUAGE plpgsql AS $$
            DECLARE hits int := snapdex.search('t', '{}') #>> '{hits,total,value}'; BEGIN RETURN hits + (SELECT count(*) FROM y); END $$;
        CREATE FUNCTION job() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN report(); END'""")
    sessions, refused = {name: c.connect() for name in ("job", "report")}, []
    for name, session in sessions.items():
        [session.execute(f"SELECT {name}()") for _ in range(7)]
    CONTROL or db.execute("ALTER TYPE grade RENAME VALUE 'a' TO 'b'")
    time.sleep(2)
    for name, session in sessions.items():
        for attempt in 1, 2:
            try:
                session.execute(f"SELECT {name}()")
            except psycopg.Error as error:
                refused.append((name, attempt, error.sqlstate))
    assert not refused, f"statements that began after the renaming are refused: {refused}"


harness.run(check, "--postgres", "--nodes", "1")
