"""`alter_index` of several tables passes the limit on replicas, so that nobody can build an index.

Steps: three nodes of 256 MiB may hold 1,536 replicas. A role without privileges indexes 15 tables of its own, with 40
shards and no replicas each. In one statement, it gives each two replicas with `snapdex.alter_index`.

Expected: that is refused with 53000 at some point, as it is when each call commits by itself. Others can still build.
Got: it commits, and the nodes get 1,800 replicas. A superuser can then index no table, and a stale index of
another table cannot be rebuilt.

CONTROL=1 commits each call by itself.
"""
import json
import os
import time
from contextlib import suppress

import psycopg

from harness import run

TABLES = [f"own{n}" for n in range(15)]
ALTER = """SELECT snapdex.alter_index(name, '{"settings": {"number_of_replicas": 2}}') FROM unnest(%s::text[]) name"""


def check(c):
    db = c.connect()
    db.execute("""SET snapdex.timeout = '60s'; CREATE ROLE guest LOGIN; CREATE SCHEMA guest AUTHORIZATION guest;
        CREATE TABLE t (id bigint PRIMARY KEY); CREATE TABLE u (id bigint PRIMARY KEY)""")
    db.execute("SELECT snapdex.create_index('t')")
    guest = c.connect(user="guest")
    guest.execute("SET snapdex.timeout = '60s'")
    for table in TABLES:
        guest.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY)")
        guest.execute("SELECT snapdex.create_index(%s, %s)", [table, json.dumps({"settings": {"number_of_shards": 40, "number_of_replicas": 0}})])

    for tables in [[it] for it in TABLES] if os.environ.get("CONTROL") else [TABLES]:
        with suppress(psycopg.errors.InsufficientResources):
            guest.execute(ALTER, [tables])
        time.sleep(1.5)

    db.execute("SELECT snapdex.suspend_index('t')")
    failures = []
    for statement in ["SELECT snapdex.create_index('u')", "SELECT snapdex.rebuild_index('t')"]:
        try:
            db.execute(statement)
        except psycopg.errors.InsufficientResources as error:
            failures.append(f"a superuser's {statement} fails: {str(error).splitlines()[0]}")
    assert not failures, "; ".join(failures)


run(check, "--postgres", env={"SNAPDEX_MEMORY": "256"})
