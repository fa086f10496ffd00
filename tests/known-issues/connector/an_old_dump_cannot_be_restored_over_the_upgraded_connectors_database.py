"""A backup from before the upgrade cannot be restored over the connector's database with --clean --single-transaction.

Steps: dump on 0a4003d0, upgrade, stop the connector, and restore. (CONTROL=1 dumps again after the upgrade.)
Expected: pg_restore succeeds, as on 0a4003d0 (OLD=1).
Got: "cannot drop schema snapdex because other objects depend on it", and nothing is restored.
"""
from connector_support import CONTROL, create_index
from names_support import run, upgrade_connector
from operations_support import first_count, shell


def check(c):
    c.execute("CREATE TABLE t (id int PRIMARY KEY)")
    create_index(c.connect(), "t")
    shell(c, "pg_dump -Fc -f dump")
    upgrade_connector(c)
    first_count(c, "t")
    if CONTROL:
        shell(c, "pg_dump -Fc -f dump")
    c.kill(*c.connectors)
    restore = shell(c, "pg_restore -U administrator --single-transaction --clean --if-exists -d postgres dump", check=False)
    assert restore.returncode == 0, restore.stderr.splitlines()[0]


run(check, "--managed", released=True)
