"""A fresh dump restores an index that stays stale, if its table has ever dropped the third column from the end.

Steps: create (id, legacy, title, price), drop `legacy`, index it, dump, and restore at once. No column is ever renamed.
By default that is a full dump under the connector. EXTENSION=1 restores the table over itself with `pg_dump --clean -t`.
CONTROL=1 creates the table without `legacy`. OLD=1 runs the connector of 0a4003d0.
Expected: the index is rebuilt by itself.
Got: 503 for good, and "it is not certain which column was [title]; give snapdex.rebuild_index a body".
"""
import os
import time

from connector_support import CONTROL
from harness import wait_for
from names_support import restore_for_connector, run
from operations_support import first_count, shell

EXTENSION = bool(os.environ.get("EXTENSION"))


def check(c):
    c.execute("CREATE TABLE t (id int PRIMARY KEY, title text, price int)" if CONTROL else
              "CREATE TABLE t (id int PRIMARY KEY, legacy text, title text, price int); ALTER TABLE t DROP legacy")
    c.execute("INSERT INTO t VALUES (1, 'lamp', 5); SELECT snapdex.create_index('t')")
    wait_for("the index", lambda: first_count(c, "t") == 1)
    time.sleep(2)
    if EXTENSION:
        shell(c, "pg_dump --clean -t t -f dump; psql -v ON_ERROR_STOP=1 -f dump")
    else:
        shell(c, "pg_dump -U administrator postgres -f dump")
        restore_for_connector(c)
    count = first_count(c, "t", 15)
    assert count == 1, f"a search gets {count[:3]}, and `snapdex rebuild` says: {c.cli('rebuild', 't').stderr.strip()}"


run(check, "--postgres" if EXTENSION else "--managed", released=bool(os.environ.get("OLD")))
