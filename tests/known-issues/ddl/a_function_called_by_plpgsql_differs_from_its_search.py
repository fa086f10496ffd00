"""A STABLE function searches and then counts, while a label is renamed. Called by PL/pgSQL's RETURN, it gets 100 and 0 with no error.

CONTROL=1 calls it by SELECT, which is rightly refused.
"""
import os
import threading

import psycopg

import harness


def check(c):
    db = c.connect()
    db.execute("""CREATE TYPE state AS ENUM ('new'); CREATE TABLE t (id int PRIMARY KEY, state state); INSERT INTO t SELECT generate_series(1, 100), 'new';
        CREATE FUNCTION report() RETURNS bigint[] STABLE LANGUAGE plpgsql AS $$
        DECLARE hits bigint := snapdex.search('t', '{"query": {"term": {"state": "new"}}}') #>> '{hits,total,value}';
        BEGIN PERFORM pg_sleep(3); RETURN ARRAY[hits, (SELECT count(*) FROM t WHERE state::text = 'new')]; END$$;
        CREATE FUNCTION job() RETURNS bigint[] LANGUAGE plpgsql AS $$BEGIN RETURN report(); END$$""")
    db.execute("SELECT snapdex.create_index('t')")
    reader = c.connect()
    threading.Timer(.5, lambda: db.execute("ALTER TYPE state RENAME VALUE 'new' TO 'mint'")).start()
    try:
        [[found, rows]] = reader.execute("SELECT report()" if os.environ.get("CONTROL") == "1" else "SELECT job()").fetchone()
    except psycopg.errors.UndefinedTable:
        return
    assert found == rows, f"at one snapshot, the search counts {found} and SQL {rows}"


harness.run(check, "--postgres", env={"SNAPDEX_MEMORY": "1024"})
