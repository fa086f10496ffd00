# A standby from disk snapshots of two moments answered unlike its table

Harm: wrong answer
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** One statement counted 60 rows in SQL, and 100 by a search.

**Cause.** Its table was newer than the WAL that it had replayed, and only a promotion checked that.

**Fix.** After a crash it refuses searches until it has replayed all that the holder had logged at its start. A file keeps that through restarts.

**Test.** `after_a_crash_searches_are_refused_at_once_until_it_has_caught_up`.

**Cost.** A crashed standby cannot search while its primary is down, nor for the length of its `recovery_min_apply_delay`. A clean shutdown is trusted, as on a primary.
