# A build called a healthy table corrupt after a cursor had failed

Harm: broken promise
State: fixed
Found by: an independent tester of the extension

**How it showed.** A transaction wrote a table through a cursor's function, and a later `FETCH` failed in a savepoint. A build in that transaction then failed with XX001, and advised restoring a backup.

**Cause.** The check for [tables that are newer than the WAL](postgres-copy-newer-than-its-wal.md) took the builder's own id in a row for corruption unless it held a write lock. PostgreSQL releases all the locks of a cursor that fails, though the changes of its earlier fetches stay.

**Fix.** The builder's id is also accepted if PostgreSQL's statistics count a change to the table in this transaction. A session that has turned `track_counts` off, and has written no indexed table, has no such count. Its build succeeds in the next transaction. So does a table's first build, which such a transaction is refused with 0A000.

**Test.** `a_builder_that_has_written_the_table_and_lost_its_lock_is_not_refused` in `postgres::newer_tables`.

**Cost.** None.
