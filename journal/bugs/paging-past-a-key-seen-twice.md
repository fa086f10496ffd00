# `search_after` and `knn` are wrong if a snapshot sees a key twice

Harm: wrong answer
State: open
Found by: an independent tester of the clients and the connector (a model)

**How it showed.** In a REPEATABLE READ writer's snapshot, paging skipped one of two rows with the same key, and `knn` gave two hits for `k` = 1 (`knn_gives_more_than_k_hits_if_a_key_is_seen_twice`).

**Cause.** The key is the last tie-break.

**Fix.** None yet. A refusal was built and dropped, since it aborted the writer's transaction even when no row would have been lost.

**Test.** `paging_skips_a_row_whose_key_the_snapshot_sees_twice` in `tests/known-issues` is expected to fail.
