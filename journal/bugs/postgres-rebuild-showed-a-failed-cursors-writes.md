# A rebuild showed its builder's writes to earlier snapshots after a cursor had failed

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the extension

**How it showed.** A transaction wrote a table through a cursor's function, a later `FETCH` failed in a savepoint, and the transaction rebuilt the index. Snapshots and pins from before its commit then found its writes.

**Cause.** A new generation answers for earlier snapshots only if its builder has not written the table, and that was judged by the builder's locks. PostgreSQL releases the locks of a cursor that fails.
Until [another fix](postgres-build-refused-after-a-failed-cursor.md), such a build was refused for a false reason.

**Fix.** The transaction's count of changed rows must be zero too (`rebuild` in `postgres/src/backend/indexes.rs`). Earlier snapshots get 42P01, as after any rebuild by a writer.

**Test.** `a_builder_that_has_written_the_table_and_lost_its_lock_is_not_refused` in `postgres::newer_tables`, which now also searches at an earlier snapshot.

**Cost.** None.
