# After a column's `n_distinct` is set, a full dump restores a stale index that needs a body

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the restored index is built by itself. Or else the ALTER is refused. Got: the restored index stays stale, and `rebuild_index` is refused until somebody gives it a mapping. The option held the column's mark. Nothing showed before the restore that the backups had been spoilt. On a table without partitions, `n_distinct_inherited` does the same, and so does `RESET` of either.

**Cause,** as read from the code or the manual. That option holds the column's mark.

**Test.** [`tuning_n_distinct_makes_a_full_dump_restore_a_stale_index`](../../tests/known-issues/operations/tuning_n_distinct_makes_a_full_dump_restore_a_stale_index.py) has the steps, and is expected to fail.
