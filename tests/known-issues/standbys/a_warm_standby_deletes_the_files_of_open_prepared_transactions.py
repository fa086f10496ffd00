"""Beyond two billion transactions, a standby with `hot_standby = off` deletes the files of transactions that are still prepared.

The server's transaction ids are moved past 2^31 before it has any index or standby. A transaction is prepared, the standby is promoted,
and the transaction is committed.
Expected: the index is not rebuilt.
Got: the standby has deleted the transaction's changes, so its commit makes every index stale.
With CONTROL=1 the ids stay below 2^31.
"""
import shutil
import time

from leads_support import as_owner, data, programs
from operations_support import first_count
from standbys_support import CONTROL, configure, create_table, query, run_with_standbys, shut_down, start, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    tools = programs(c, primary)
    shut_down(c, standby)
    shutil.rmtree(data(standby))
    query(c, primary, "ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    for xid in 0x50000000, 0x70000000 if CONTROL else 0x90000000:
        shut_down(c, primary)
        as_owner(primary, tools / "pg_resetwal", "-x", str(xid), data(primary))
        as_owner(primary, "truncate", "-s", "256K", data(primary) / f"pg_xact/{xid >> 20:04X}")
        start(c, primary)
        for database in "postgres", "template0", "template1":
            query(c, primary, "VACUUM FREEZE", database)

    create_table(c, primary)
    start(c, standby)
    configure(c, standby, "hot_standby", "off")
    shut_down(c, standby)
    c.start(standby)
    time.sleep(5)
    wait_until_ready(c, standby)
    query(c, primary, "BEGIN; DELETE FROM t WHERE id = 1; PREPARE TRANSACTION 'a'")
    time.sleep(3)

    before = status(c)["indexes"][0]["generation"]
    shut_down(c, primary)
    as_owner(standby, tools / "pg_ctl", "promote", "-D", data(standby))
    query(c, standby, "COMMIT PREPARED 'a'")
    assert first_count(c, "t") == 99
    assert status(c)["indexes"][0]["generation"] == before, f"the index was rebuilt: {[it for it in c.log(standby).splitlines() if 'rebuilt' in it]}"


run_with_standbys(check, 1)
