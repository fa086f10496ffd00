"""A role with no privilege keeps every index from being rebuilt, for as long as it likes. The manual admits this.

One of its sessions reads `snapdex.indexes`. Another queues for an exclusive lock with `CREATE RULE`, which checks ownership only afterwards.
CONTROL=1 leaves the second out.
"""
import psycopg

from harness import run
from known_support import CONTROL, in_background, wait_until_blocked


def check(c):
    c.create_indexed_table(replicas=2)
    c.execute("CREATE ROLE guest LOGIN")
    reader, waiter = c.connect(user="guest"), c.connect(user="guest")
    reader.execute("BEGIN; SELECT FROM snapdex.indexes")
    if not CONTROL:
        in_background(lambda: waiter.execute("CREATE RULE r AS ON INSERT TO snapdex.indexes DO NOTHING"))
        wait_until_blocked(c, waiter)
    try:
        c.connect().execute("SET statement_timeout = '10s'; SELECT snapdex.rebuild_index('t')")
    except psycopg.errors.QueryCanceled:
        raise AssertionError("the superuser's rebuild has waited for 10 s") from None


run(check, "--postgres")
