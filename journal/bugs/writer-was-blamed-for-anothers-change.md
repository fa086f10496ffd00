# A writer's search got 22023 for another transaction's change

Harm: broken promise
State: fixed
Found by: an independent tester (a model)

**How it showed.** A writer that searched just after another's `ATTACH PARTITION` was told that it had altered the table. One beside a rebuild that added a field was told that its row lacked a column. Both errors forbid a retry.

**Cause.** Any change of the partitions counted as the writer's own. And its edits were sent to a generation whose mapping its snapshot may not use, whose refusal replaced the true one.

**Fix.** The first gets 72000. The second gets a reader's 42P01, since its edits are not sent.

**Test.** `managed::build_locks::the_connector_does_not_keep_queueing_behind_a_long_writer`, and `managed::definitions::a_writer_whose_snapshot_has_the_former_mapping_is_told_so`.

**Cost.** None.
