"""A standby with `hot_standby = off` never deletes the files of prepared transactions.

The primary prepares and commits 50 transactions that write an indexed table.
Expected: the standby deletes its copy of each one's changes once that has ended, as a hot standby does.
Got: all 50 files stay in `snapdex/prepared`, so the data directory grows with every prepared transaction.
With CONTROL=1 it is a hot standby.
"""
import os
import time

from standbys_support import CONTROL, configure, create_table, run_with_standbys, session, shut_down, wait_until_ready


def check(c):
    primary, standby = c.stores
    create_table(c, primary)
    configure(c, standby, "hot_standby", "on" if CONTROL else "off")
    shut_down(c, standby)
    c.start(standby)
    time.sleep(4)
    wait_until_ready(c, standby)
    db = session(c, primary)
    for key in range(1, 51):
        db.execute(f"BEGIN; DELETE FROM t WHERE id = {key}; PREPARE TRANSACTION 'a'")
        db.execute("COMMIT PREPARED 'a'")
    db.execute("CHECKPOINT")
    time.sleep(30)
    files = os.listdir(f"{standby['dir']}/data/snapdex/prepared")
    assert not files, f"{len(files)} files are left 30 s after the last commit"


run_with_standbys(check, 1)
