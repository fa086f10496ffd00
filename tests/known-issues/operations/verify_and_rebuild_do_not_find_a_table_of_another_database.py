"""`snapdex verify TABLE` and `snapdex rebuild TABLE` do not find a table outside `snapdex.database`.

Steps: index the table `items` in the database `market`, which is not `snapdex.database`. With PGDATABASE=market, run
`snapdex rebuild items` and `snapdex verify items`.

Expected: they work, or the error names `market.items`, which does work.
Got: `rebuild` says 'relation "items" does not exist', and `verify` "there is no such index". With `--dir`,
PGDATABASE is ignored. With `--http` it is heeded, but the steps do not mention it, and without it both fail alike.

CONTROL=1 gives the name `market.items`.
"""
import os

from harness import run


def check(c):
    c.connect().execute("CREATE DATABASE market")
    db = c.connect(database="market")
    db.execute("CREATE EXTENSION IF NOT EXISTS snapdex")
    db.execute("CREATE TABLE items (id bigint PRIMARY KEY, title text); INSERT INTO items VALUES (1, 'lamp')")
    db.execute("SELECT snapdex.create_index('items')")
    os.environ["PGDATABASE"] = "market"
    failures = []
    for command in "rebuild", "verify":
        result = c.cli(command, "market.items" if os.environ.get("CONTROL") else "items")
        if result.returncode and "market.items" not in result.stderr:
            failures.append(f"{command}: {result.stderr.strip()}")
    assert not failures, "; ".join(failures)


run(check, "--postgres")
