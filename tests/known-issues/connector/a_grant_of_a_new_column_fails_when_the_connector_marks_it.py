"""The application's GRANT of a column that it has just added can fail, because the connector is marking that column.

Steps: a migration adds a column to an indexed table and, as its next command, grants that column to a role. The race lasts a few
milliseconds in each half second, so the case repeats it for up to 100 s. (CONTROL=1 stops the connector first.)
Expected: every GRANT succeeds.
Got: about one in 300 fails with XX000, "tuple concurrently updated".
"""
import random
import time

import psycopg

from connector_support import CONTROL, body, connector, create_index, run


def check(c):
    db = c.connect()
    db.execute("CREATE ROLE reader")
    for table in range(3):
        db.execute(f"CREATE TABLE t{table} (id int PRIMARY KEY)")
        create_index(db, f"t{table}", body({"number_of_shards": 1, "number_of_replicas": 0}, id="long"))
    if CONTROL:
        c.kill(connector(c))
    end = time.monotonic() + 100
    # A table can have had at most 1,600 columns.
    for number in range(4500):
        table = f"t{number // 1500}"
        db.execute(f"ALTER TABLE {table} ADD note text")
        time.sleep(random.random() * .03)
        try:
            db.execute(f"GRANT SELECT (note) ON {table} TO reader")
        except psycopg.Error as error:
            raise AssertionError(f"GRANT number {number + 1} failed with {error.sqlstate}: {error.diag.message_primary}")
        db.execute(f"ALTER TABLE {table} DROP note")
        if time.monotonic() > end:
            break


run(check, "--nodes", "1")
