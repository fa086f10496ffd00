"""A view's `AT TIME ZONE 'IST'` is computed with the writer's `timezone_abbreviations`.

Steps: index such a view, and insert a row from a session that has chosen India's abbreviations (CONTROL=1: the default).
Expected: a search gives what SELECT does under the server's settings.
Got: the index keeps the writer's value for good.
"""
import harness
from operations_support import CONTROL
from views_support import expect_same_or_refusal, is_accepted


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE t (id int PRIMARY KEY, at timestamptz);
        CREATE VIEW v AS SELECT id, extract(hour FROM at AT TIME ZONE 'IST')::int AS hour FROM t""")
    if is_accepted(db):
        c.execute(f"""SET timezone_abbreviations = '{"Default" if CONTROL else "India"}';
            INSERT INTO t VALUES (1, '2020-01-01 00:00Z')""")
        expect_same_or_refusal(db)


harness.run(check, "--postgres", "--nodes", "1")
