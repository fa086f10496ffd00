# A search lacked a partition that its snapshot kept during `DETACH CONCURRENTLY`

Harm: wrong answer
State: fixed
Found by: an independent tester of tables (a model)

**How it showed.** A REPEATABLE READ transaction inserted rows into an empty partition that was being detached, or rebuilt the index meanwhile. Its SQL then had rows that its search lacked.

**Cause.** PostgreSQL keeps such a partition for older snapshots. The index refused those only if the partition had pages, and a builder's rewind covered only the partitions that it had scanned.

**Fix.** Both searches are refused with 42P01.

**Test.** `a_search_is_refused_if_its_snapshot_keeps_a_partition_that_is_being_detached`.

**Cost.** Detaching an empty partition concurrently now refuses older snapshots too.
