"""A full dump with a materialized view over a search cannot be restored.

Steps: keep the report of docs/recipes.md ("which you can join, or wrap in a view") as a materialized view. Dump the
database, and restore it into a new one with `pg_restore --single-transaction`, and into another with
`psql -v ON_ERROR_STOP=1`.

Expected: both restores succeed, and the report has its rows. Or else CREATE MATERIALIZED VIEW is refused.
Got: the dump's `REFRESH MATERIALIZED VIEW` fails, since the restored index has not been built yet. The first
restore is rolled back whole, and the second stops there. The error can be "no such index [products]; create it with
snapdex.create_index", though the dump has the index. Nothing shows before the day of the restore.

CONTROL=1 makes it a plain view.
"""
import os
import subprocess

import psycopg

from harness import run, wait_for

REPORT = """SELECT key AS brand, doc_count AS products FROM json_to_recordset(snapdex.search('products',
    '{"size": 0, "aggs": {"brands": {"terms": {"field": "brand"}}}}') #> '{aggregations,brands,buckets}')
    AS buckets (key text, doc_count bigint)"""


def check(c):
    db = c.connect()
    db.execute("""CREATE TABLE products (id bigint PRIMARY KEY, brand text);
        INSERT INTO products SELECT n, 'brand ' || n % 3 FROM generate_series(1, 3000) n""")
    db.execute("""SELECT snapdex.create_index('products', '{"mappings": {"properties": {"brand": {"type": "keyword"}}}}')""")
    try:
        db.execute(f"CREATE {'' if os.environ.get('CONTROL') else 'MATERIALIZED'} VIEW report AS {REPORT}")
    except psycopg.errors.FeatureNotSupported:
        return
    host, port = c.stores[0]["sql"].split(":")
    login = ["-h", host, "-p", port, "-U", "postgres"]
    failures = []
    for name, form, command in [("one", "custom", ["pg_restore", "--single-transaction"]),
                                ("two", "plain", ["psql", "-v", "ON_ERROR_STOP=1"])]:
        dump = subprocess.run(["pg_dump", *login, "-F", form, "postgres"], capture_output=True, check=True).stdout
        db.execute(f"CREATE DATABASE {name} TEMPLATE template0")
        restore = subprocess.run([*command, *login, "-d", name], input=dump, capture_output=True, timeout=100, check=False)
        restored = c.connect(database=name)
        if restore.returncode:
            has_table = restored.execute("SELECT to_regclass('products') IS NOT NULL").fetchone()[0]
            failures.append(f"{' '.join(command)} failed{'' if has_table else ', and restored nothing'}: "
                            + " ".join(restore.stderr.decode().split())[:220])
        else:
            wait_for("the report", lambda restored=restored: restored.execute("SELECT sum(products) FROM report").fetchone()[0] == 3000)
    assert not failures, "; ".join(failures)


run(check, "--postgres")
