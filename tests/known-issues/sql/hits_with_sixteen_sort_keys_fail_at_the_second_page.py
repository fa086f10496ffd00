"""`snapdex.hits` with 16 sort keys, which is the documented limit, works for 10,000 matches and is refused for more.

Steps: index 10,500 rows, and count the hits of a body with 16 sort keys.
Expected: 10,500.
Got: 22023, "[sort] has 17 keys, and the limit is 16". The second page adds `_id` to the sort, and is then held to the caller's limit.
CONTROL=1 gives 15 keys.
"""
import json
import os

import psycopg

from harness import run


def check(c):
    db, columns = c.connect(), [f"c{number}" for number in range(15 if os.environ.get("CONTROL") == "1" else 16)]
    db.execute(f"CREATE TABLE t AS SELECT id, {', '.join(f'id % 3 AS {it}' for it in columns)} FROM generate_series(1, 10500) id; ALTER TABLE t ADD PRIMARY KEY (id)")
    db.execute("SELECT snapdex.create_index('t')")
    try:
        [count] = db.execute("SELECT count(*) FROM snapdex.hits('t', %s)", [json.dumps({"sort": columns})]).fetchone()
    except psycopg.Error as error:
        raise AssertionError(f"{len(columns)} sort keys get {error.sqlstate}: {error}") from None
    assert count == 10500, count


run(check, "--postgres")
