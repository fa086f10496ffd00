# A new partition of a stale index took a row that stopped its rebuild

Harm: hang
State: fixed
Found by: an independent tester who checked a record of requests against the promises (a model)

**How it showed.** A vector of the wrong length went into a partition that had been made since `suspend_index`. Every rebuild then failed.

**Cause.** The partition [had no triggers](stale-index-took-partition-commands-unconfirmed.md).

**Fix.** It gets them, and `ATTACH` checks the rows that it brings.

**Test.** `a_new_partition_takes_no_row_that_would_stop_the_rebuild`.

**Cost.** `ATTACH` reads the partition, as it does for a live index.
