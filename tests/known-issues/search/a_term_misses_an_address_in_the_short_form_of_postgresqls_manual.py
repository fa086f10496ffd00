"""A `term` finds nothing for an address that is spelt short or with leading zeros, so its negation matches too much.

Steps: rows are inserted as `10/8`, `192.168.1/24` and `010.000.000.001`, and searched for by the same texts. The first two are
examples in PostgreSQL's manual. (CONTROL=1 spells them in full.)
Expected: each `term` finds the row that `=` finds, or is refused.
Got: no row, and no error.
"""
import json
import os

import psycopg

from harness import run

CONTROL = os.environ.get("CONTROL") == "1"
SPELLINGS = [("net", "10/8", "10.0.0.0/8"), ("net", "192.168.1/24", "192.168.1.0/24"), ("ip", "010.000.000.001", "10.0.0.1")]
INDEX = {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"net": {"type": "keyword"}, "ip": {"type": "keyword"}}}}


def check(c):
    db = c.connect()
    db.execute("CREATE TABLE t (id int PRIMARY KEY, net cidr, ip inet)")
    db.execute("INSERT INTO t VALUES (1, '10/8', '010.000.000.001'), (2, '192.168.1/24', NULL)")
    db.execute("SELECT snapdex.create_index('t', %s)", [json.dumps(INDEX)])
    missed = []
    for column, short, full in SPELLINGS:
        text = full if CONTROL else short
        in_sql = db.execute(f"SELECT count(*) FROM t WHERE {column} = '{text}'").fetchone()[0]
        try:
            found = db.execute("SELECT count(*) FROM snapdex.hits('t', %s)", [json.dumps({"query": {"term": {column: text}}})]).fetchone()[0]
        except psycopg.errors.InvalidParameterValue:
            continue
        if found != in_sql:
            missed.append(text)
    assert not missed, f"SQL finds a row for each of these, and a term none: {missed}"


run(check, "--postgres", "--nodes", "1")
