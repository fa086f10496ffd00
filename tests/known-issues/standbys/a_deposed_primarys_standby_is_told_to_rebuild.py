"""A search on the standby of a deposed primary is refused with the advice to rebuild an index that is sound.

1. A primary has two standbys. The first misses one commit, is promoted and takes the epoch. The second goes on streaming from the old primary.
2. The second is searched, for 20 s.

Expected: a right answer, or an error that points at the deposed primary.
Got: an error that advises a rebuild.
CONTROL=1 promotes nobody.
"""
import time

import psycopg

from harness import wait_for
from known_support import CONTROL, commits
from standbys_support import COUNT, catch_up, create_table, promote, query, run_with_standbys, stop_streaming, wait_until_ready


def check(c):
    old, new, standby = c.stores
    create_table(c, old)
    wait_until_ready(c, new, standby)
    catch_up(c, old, new)
    stop_streaming(c, new)
    query(c, old, "INSERT INTO t VALUES (1000, 0)")
    catch_up(c, old, standby)
    if not CONTROL:
        promote(c, new)
        wait_for("a commit", lambda: commits(c, new, "DELETE FROM t WHERE id <= 40"))
    end = time.monotonic() + 20
    while time.monotonic() < end:
        try:
            [[found, rows]] = query(c, standby, COUNT)
            assert found == rows, f"one statement counts {rows} rows in SQL, and {found} by a search"
        except psycopg.Error as error:
            print(error)
            assert "rebuild_index" not in str(error) and "snapdex rebuild" not in str(error), f"{error.sqlstate}: {error.diag.message_primary}"
        time.sleep(1)


run_with_standbys(check, 2)
