"""A policy's list may have 65,536 values, but not if they are dates and the field has a `format`.

1. A table with a date column is indexed, with the format yyyy-MM-dd.
2. A policy is `day IN (SELECT day FROM open_days)`, and that table has three years of days.

Expected: the role's search counts what its SELECT does.
Got: 22023, "the request has too many clauses", since each date becomes a `range` query.
CONTROL=1 has one year of days.
"""
import psycopg

from harness import run
from tables_support import CONTROL, search


def check(c):
    db = c.connect()
    db.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, day date);
        INSERT INTO t VALUES (1, '2020-06-01'), (2, '2019-06-01');
        CREATE TABLE open_days AS SELECT date '2020-01-01' + generate_series(0, {365 if CONTROL else 1095}) AS day;
        CREATE ROLE reader LOGIN;
        GRANT SELECT ON t, open_days TO reader;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (day IN (SELECT day FROM open_days))""")
    db.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"day": {"type": "date", "format": "yyyy-MM-dd"}}}}')""")
    reader = c.connect("reader")
    try:
        found = search(reader, "t", {})["hits"]["total"]["value"]
    except psycopg.Error as error:
        found = error
    assert found == 1, f"SELECT counts 1, and a search gives: {found}"


run(check, "--postgres")
