# After `ATTACH PARTITION` beside a long reader, the connector stalled the table again and again

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** Reads stalled for 2 s five times in 30 s, and the index stayed stale until the report had ended.

**Cause.** To set the replica identity of one new partition with rows, the connector asked for `ACCESS EXCLUSIVE` on the whole table, and queued for 2 s at each attempt.

**Fix.** It locks readers out of only the partitions that it alters. It waits for 100 ms, and after a refusal asks again only when the transactions in its way have ended, with twice the wait. The whole table's writers are still locked out for a moment, which the record of its enums' labels relies on.

**Test.** In `managed::build_locks`, `a_partition_with_rows_joins_the_index_while_a_report_is_open` and `the_connector_does_not_keep_queueing_behind_a_long_writer`.

**Cost.** `wait_for_index` now waits for such a transaction, where it raised the lock's timeout.
