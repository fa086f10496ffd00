"""Step 4 of "Restoring PostgreSQL" fails for an index outside `snapdex.database`, or with `settings.index_name`.

Expected: `snapdex rebuild shop.items` takes "the index's name over HTTP", as it does at other times, and rebuilds it.
Got: `relation "shop.items" does not exist`. The command gets names only from a database that holds the epoch.
CONTROL=1 leaves the restore out.
"""
import time

from harness import run
from operations_support import CONTROL, first_count, restore_postgres, shell


def check(c):
    c.execute("CREATE DATABASE shop")
    with c.connect(database="shop") as shop:
        shop.execute("CREATE EXTENSION snapdex; CREATE TABLE items (id bigint PRIMARY KEY); INSERT INTO items VALUES (1)")
        shop.execute("SELECT snapdex.create_index('items')")
    if not CONTROL:
        shell(c, "pg_basebackup --checkpoint=fast --no-sync --pgdata backup")
        restore_postgres(c, "backup")
        time.sleep(5)
    rebuild = c.cli("rebuild", "shop.items")
    assert rebuild.returncode == 0 and first_count(c, "shop.items") == 1, rebuild.stderr


run(check, "--postgres")
