# A build called a table corrupt that a failed cursor had rewritten

Harm: broken promise
State: fixed
Found by: an independent tester of the fixes for failed cursors

**How it showed.** A cursor's function rewrote a table with `ALTER TABLE`, and a later `FETCH` failed in a savepoint. A build in that transaction failed with XX001, and advised restoring a backup.

**Cause.** As in [an earlier bug](postgres-build-refused-after-a-failed-cursor.md), the builder's lock had gone. Its fix goes by the count of changed rows, which a rewrite does not raise.

**Fix.** The builder's id is also accepted in a table whose storage is new in this transaction.

**Test.** `a_builder_that_has_rewritten_the_table_and_lost_its_lock_is_not_refused` in `postgres::newer_tables`.

**Cost.** None.
