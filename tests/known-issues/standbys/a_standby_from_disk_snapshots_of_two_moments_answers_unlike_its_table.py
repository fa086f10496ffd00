"""A standby that is started from disk snapshots of different moments gives searches that differ from its table.

1. A snapshot is taken of the standby's folder. Then the primary deletes 40 rows of 100 and vacuums, and one is taken of the standby's table.
2. The standby starts from the older folder with the newer file. It stays behind for a while, here by `recovery_min_apply_delay`.
3. One statement on it counts the table in SQL and by a search.

Expected: equal counts, or a refusal, as on a primary that starts from such a copy.
Got: 60 in SQL and 100 from the search.
CONTROL=1 keeps the older file.
"""
import shutil
import time
from contextlib import suppress
from pathlib import Path

import psycopg

from harness import copy_folder, wait_for
from known_support import CONTROL
from standbys_support import COUNT, catch_up, crash, create_table, query, run_with_standbys, shut_down, start, wait_until_ready


def check(c):
    primary, standby = c.stores
    data, earlier = Path(standby["dir"], "data"), Path(standby["dir"], "earlier")
    create_table(c, primary)
    wait_until_ready(c, standby)
    # An older standby has saved its place in Snapdex's feed.
    wait_for("the standby's checkpoint", lambda: query(c, primary, "UPDATE t SET n = n + 1 WHERE id = 100") or any(data.glob("snapdex/feed*")), 90)
    [[table]] = query(c, primary, "SELECT pg_relation_filepath('t')")
    query(c, primary, "CHECKPOINT")
    catch_up(c, primary, standby)
    query(c, standby, "CHECKPOINT")
    crash(c, standby)
    data.rename(earlier)  # A snapshot keeps the files' birth times, so the original stands for it.
    copy_folder(earlier, data)
    start(c, standby)
    time.sleep(3)
    query(c, primary, "CREATE TABLE other ()")  # The delayed replay will wait at this commit.
    query(c, primary, "DELETE FROM t WHERE id <= 40")
    wait_for("the rows' removal", lambda: query(c, primary, "VACUUM t") or query(c, primary, "SELECT 1 FROM pg_stat_user_tables WHERE relname = 't' AND n_dead_tup = 0"))
    query(c, primary, "CHECKPOINT")
    catch_up(c, primary, standby)
    shut_down(c, standby)
    if not CONTROL:
        shutil.copyfile(data / table, earlier / table)
    shutil.rmtree(data)
    earlier.rename(data)
    with open(data / "postgresql.auto.conf", "a") as settings:
        settings.write("recovery_min_apply_delay = '60s'\n")
    start(c, standby)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        with suppress(psycopg.Error):
            [[found, rows]] = query(c, standby, COUNT)
            assert found == rows, f"one statement on the standby counts {rows} rows in SQL, and {found} by a search"
        time.sleep(.2)


run_with_standbys(check, 1)
