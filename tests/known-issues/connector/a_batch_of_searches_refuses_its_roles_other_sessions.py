"""Under the connector, one transaction's many searches in SQL make every other session of its role fail.

Steps: a batch job searches once for each of 60,000 rows, in one transaction. (With CONTROL=1 that has ended.) To be quick, it
takes tokens here, as each search does. SEARCHES=1 makes real searches.
Expected: a shopper's search is answered, as with the extension.
Got: 53000. A search's token is held until its transaction ends, and the connector has no limit or guarantee for one transaction.
"""
import os
import time
from contextlib import suppress

import psycopg

from connector_support import CONTROL, create_index, run, search

CALL = "snapdex.search('t', '{}')" if os.environ.get("SEARCHES") else "snapdex.snapshot()"


def check(c):
    shopper, job = c.connect(), c.connect()
    shopper.execute("CREATE TABLE t (id int PRIMARY KEY)")
    create_index(shopper, "t")
    job.execute(f"BEGIN; SELECT {CALL}; SAVEPOINT batch")
    with suppress(psycopg.errors.InsufficientResources):
        job.execute(f"SELECT count({CALL}) FROM generate_series(1, 60000)")
    if CONTROL:
        job.execute("ROLLBACK")
    time.sleep(2)
    try:
        search(shopper, "t", {})
    except psycopg.errors.InsufficientResources as error:
        raise AssertionError(f"another session's first search: {error.diag.message_primary}") from error


run(check)
