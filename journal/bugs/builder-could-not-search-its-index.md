# A REPEATABLE READ transaction was told that its own new index did not exist

Harm: broken promise
State: partly fixed

**How it showed.** If somebody wrote the table between the transaction's snapshot and its `create_index`, its search got 42P01, which no client retries (`repeatable_read_cannot_search_its_own_index`).

**Cause.** A build scans the rows that are there now, since it must serve later snapshots. It cannot show the rows of an earlier one.

**Fix.** On both databases that search is now a serialization failure (40001), like any other conflict at that level, and says what to do. It is still not answered: that would need a backfill with the versions of two snapshots. The build itself is not refused, because it is exact, and a busy table could otherwise never be indexed where REPEATABLE READ is the default.

**Test.** The scenario `indexes/built_after_a_concurrent_write`. What is left is shown by `tests/known-issues/indexes/builder_cannot_search_its_index_on_*`.

**Cost.** None.
