"""Replacing a view's function while a report is open stops SQL searches of the view until the report ends.

Steps: a report has read an indexed view (CONTROL=1: and ended). Another session replaces the view's function.
Expected: a shopper's search is answered, as at 0a4003d0.
Got: the command waits for the report, and the search waits behind the command.
"""
import time
from threading import Thread

import psycopg

import harness
from operations_support import CONTROL
from views_support import create_index, searched


def check(c):
    db, report, shopper = c.connect(), c.connect(), c.connect()
    function = "CREATE OR REPLACE FUNCTION shown(text) RETURNS text IMMUTABLE RETURN"
    db.execute(f"""CREATE TABLE t (id int PRIMARY KEY, title text);
        {function} lower($1); CREATE VIEW v AS SELECT id, shown(title) FROM t""")
    create_index(db)
    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v" + "; COMMIT" * CONTROL)
    Thread(target=db.execute, args=[f"{function} upper($1)"], daemon=True).start()
    time.sleep(1)
    shopper.execute("SET statement_timeout = '15s'")
    try:
        searched(shopper)
    except psycopg.errors.QueryCanceled:
        raise AssertionError("a search is still waiting after 15 s")
    finally:
        report.close()
        db.execute("SELECT")


harness.run(check, "--postgres", "--nodes", "1")
