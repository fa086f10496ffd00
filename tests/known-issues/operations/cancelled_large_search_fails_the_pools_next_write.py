"""After one search is cancelled, a later and unrelated write on that pooled connection fails with 57014, with no fault.

Steps: a search with a response of 4 MB reaches statement_timeout. Its connection goes back to the pool, outside any
transaction, and is not used with Snapdex for 70 s. Then it inserts a row.
Expected: the insert succeeds. The session had no tokens and no uncommitted changes to lose.
Got: "this transaction has lost its connection to the Snapdex relay". The relay had hung up because nobody read the response.
CONTROL=1 lets the search finish.
"""
import json
import os
import time

import psycopg

from harness import run


def check(c):
    pooled = c.connect()
    pooled.execute("CREATE TABLE t (id bigint PRIMARY KEY, a text); INSERT INTO t SELECT n, repeat('b ', 200000) FROM generate_series(1, 10) n")
    pooled.execute("""SELECT snapdex.create_index('t', '{"mappings": {"properties": {"a": {"type": "text"}}}}')""")
    phrases = [{"match_phrase": {"a": {"query": "b b", "boost": 1 + n}}} for n in range(20)]
    pooled.execute(f"SET statement_timeout = {0 if os.environ.get('CONTROL') else 50}")
    try:
        pooled.execute("SELECT snapdex.search('t', %s)", [json.dumps({"query": {"bool": {"should": phrases}}})])
        if not os.environ.get("CONTROL"):
            raise RuntimeError("the search was not slow")
    except psycopg.errors.QueryCanceled:
        pooled.execute("RESET statement_timeout")
    time.sleep(70)
    try:
        pooled.execute("INSERT INTO t VALUES (0, 'lamp')")
    except psycopg.Error as error:
        raise AssertionError(f"health is {c.http('GET', '/_cluster/health')[1]['status']}, and an insert gets {error.sqlstate} {error.diag.message_primary}") from None


run(check, "--postgres")
