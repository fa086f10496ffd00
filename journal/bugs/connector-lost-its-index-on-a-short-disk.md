# A commit of 200 KB cost the connector its index on a disk that was not even low

Harm: hang
State: fixed
Found by: an independent tester of the nodes (a model)

**How it showed.** With between 1 and 1.5 reserves free, one `INSERT` of 300 rows made the index stale, and its rebuild was refused.

**Cause.** [The disk budget](../disk-budget.md) refused any transaction of over 64 KiB there. The connector cannot pass a refusal on, so it gave the index up.

**Fix.** The connector's transactions count as large only once they take a quarter of their shard's share of the room.

**Test.** `the_connector_keeps_its_index_through_a_commit_that_fits_a_short_disk` in `tests/suite/small_disks`.

**Cost.** Many such transactions can take a disk down to its reserve.
