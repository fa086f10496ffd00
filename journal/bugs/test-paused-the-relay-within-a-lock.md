# Tests paused the relay while it held PostgreSQL's lock on the WAL

Harm: test fault
State: fixed
Found by: a run of CI

**How it showed.** `a_long_record_with_a_wrong_length_is_not_believed` got no reply to `SELECT pg_switch_wal()` for 16 minutes, which ended the whole suite. The last record in its WAL was one of the relay's.

**Cause.** Four tests and two scenarios stopped the relay with SIGSTOP at an arbitrary instant, and then needed PostgreSQL to go on. The relay flushes its own records, and holds `WALWriteLock` meanwhile, for longer on a busy disk.
When this was repeated, `pg_stat_activity` showed the stopped relay in `WALSync`, and the test's statement and the WAL writer waiting for `WALWrite`.

The tests asked for more than an extension can give. Any process of PostgreSQL stops the others if it is stopped with such a lock, and even taking a snapshot needs one. Leaving the flush to the WAL writer would only make this rarer.
[docs/limits.md](../../docs/limits.md#availability) now says so.

**Fix.** They use `Cluster::pause_relay`, which reads in `/proc` where the relay has stopped, and tries again unless it was waiting for work. Their statements, assertions and limits are unchanged.
`check-promises` still pauses the relay at any instant, since it resumes it without waiting for PostgreSQL.

**Test.** `postgres::wal::the_wal_takes_other_writes_while_the_relay_is_paused`, which hung in three runs of four with the relay stopped wherever it was.

**Cost.** None. A user who may not trace the relay cannot see where it has stopped, and gets the old behaviour.
