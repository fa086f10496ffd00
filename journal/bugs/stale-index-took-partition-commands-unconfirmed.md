# A deposed primary took commands on the partitions of a stale index

Harm: loss
State: fixed
Found by: an independent tester who checked a record of requests against the promises (a model)

**How it showed.** While a partitioned table's index was stale, a primary that the map had replaced acknowledged `ATTACH`, `TRUNCATE` of a partition, and writes to new partitions.

**Cause.** Those commands asked the relay directly whether the index was live, so the transaction never counted as having written an indexed table. A stale index also gave new partitions no triggers.

**Fix.** They ask as a write does, which has the commit confirmed. A new partition gets its triggers whenever its table has them. That goes by PostgreSQL's list of partitions, since a stale index's own is not kept up.

**Test.** `a_deposed_primary_takes_no_command_on_a_partition`.

**Cost.** Those commands now need the epoch, as writes to that table do.
