"""A transaction that was prepared while a standby was being cloned costs every index after a failover.

Transactions on the table `t` are prepared while pg_basebackup makes a standby. That starts, catches up, and the status says that it can take over
without a rebuild. The primary is shut down, the standby is promoted, and the transactions are committed.
Expected: no index is rebuilt, since none of the causes in docs/failover.md applies.
Got: every index is stale and is rebuilt, even that of a table which the transactions never touched.
With CONTROL=1 they are prepared before the backup.
"""
import shutil
import subprocess
import time

from leads_support import data, programs
from operations_support import first_count
from standbys_support import CONTROL, catch_up, create_table, promote, query, run_with_standbys, shut_down, start, status, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    query(c, primary, "CREATE TABLE other (id int PRIMARY KEY); SELECT snapdex.create_index('other')")
    folder, owner = data(standby), data(standby).owner()
    shut_down(c, standby)
    shutil.rmtree(folder)

    prepared = []
    def prepare():
        prepared.append(len(prepared) + 1)
        query(c, primary, f"BEGIN; DELETE FROM t WHERE id = {prepared[-1]}; PREPARE TRANSACTION '{prepared[-1]}'")

    prepare()
    host, port = primary["sql"].split(":")
    backup = subprocess.Popen([programs(c, primary) / "pg_basebackup", "-h", host, "-p", port, "-U", "postgres", "-D", folder,
                               "--checkpoint=fast", "--no-sync", "--max-rate=6M"])
    while backup.poll() is None:
        if not CONTROL and len(prepared) < 95:
            prepare()
        time.sleep(.1)
    (folder / "standby.signal").touch()
    subprocess.run(["chown", "-R", owner, folder], check=True)
    start(c, standby)
    catch_up(c, primary, standby)
    wait_until_ready(c, standby)
    time.sleep(3)

    def generations():
        return {it["name"]: it["generation"] for it in status(c)["indexes"]}

    before = generations()
    files = len(list((folder / "snapdex/prepared").iterdir()))
    shut_down(c, primary)
    promote(c, standby)
    for name in prepared:
        query(c, standby, f"COMMIT PREPARED '{name}'")
    assert (first_count(c, "t"), first_count(c, "other")) == (100 - len(prepared), 0)
    assert generations() == before, f"the generations {before} became {generations()}; the standby had files for {files} of {len(prepared)} transactions"


run_with_standbys(check, 1)
