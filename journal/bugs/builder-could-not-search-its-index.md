# A REPEATABLE READ transaction could not search its own new index

Harm: broken promise
State: partly fixed

**How it showed.** If somebody wrote the table between the transaction's snapshot and its `create_index`, its search got 42P01, which no client retries (`repeatable_read_cannot_search_its_own_index`).
A first fix made that 40001. Its token still got 404.

**Cause.** A build scans the rows that are there now, since it must serve later snapshots. It could not show the rows of an earlier one.

**Fix.** On both databases the builder [rewinds the backfill](../../docs/visibility.md#a-builder-with-an-older-snapshot). It sends the difference between the two snapshots as changes of its own,
which its searches see and its commit lists as rolled back. The shards are unchanged, so every other reader depends only on the rule for savepoints.
A backfill with the versions of both snapshots would have needed a new kind of change, and history from before a replica's first position.

Three rare cases are still refused, and never answered wrongly: a difference of more than 100,000 versions, an old row that the index cannot hold, and a builder that changes a row of its own whose key it sees twice.

**Test.** The scenario `indexes/built_after_a_concurrent_write`, on both databases. `builder_changes_a_key_that_it_sees_twice` in `tests/known-issues` shows the last of those cases.

**Cost.** A REPEATABLE READ build of a table that has been written since its snapshot reads the table twice more. The replicas hold up to 100,000 more changes until it ends, which count towards `--change-memory`.
