"""A base backup is started on the primary's host, at another SQL port, as one does to fetch deleted rows or to test the backup.
Its relay keeps trying to listen at `snapdex.store`, and gets that port as soon as the primary restarts. The primary then takes no indexed write.
If a superuser rebuilds an index of the copy (step 4 of the restore), that fails, but deposes the running primary, which then needs `adopt --accept-loss`.

CONTROL=1 gives the copy a `snapdex.store` of its own.
"""
import time

from deployment_support import CONTROL, run


def check(s):
    s.set_up(100)
    s.shell("pg_basebackup -h 10.0.0.11 --checkpoint=fast --pgdata side")
    s.sql("DELETE FROM t WHERE id > 10")
    own = "-c snapdex.store=db=10.0.0.11:9651" if CONTROL else ""
    s.shell(f"pg_ctl -w -D side -o '-p 5433 {own}' -l side.log start")
    time.sleep(3)
    s.sql("INSERT INTO t VALUES (-1)")

    s.pg_stop(11)
    time.sleep(1)
    s.pg_start(11)
    failure = s.attempt("INSERT INTO t VALUES (-2)")
    print(s.health())
    print(s.shell("psql -h 10.0.0.11 -p 5433 -c \"SELECT snapdex.rebuild_index('t')\"", check=False))
    s.shell("pg_ctl -w -D side stop")
    time.sleep(3)
    later = s.attempt("INSERT INTO t VALUES (-3)")
    assert not failure and not later, f"the primary's write got [{failure}], and after the copy had been stopped [{later}]"


run(check)
