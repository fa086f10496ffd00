# A node that was down had no room to catch up

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A node whose shard took over half of its disk filled that disk with a copy, deleted the copy and began again, for ever. So did one with a damaged segment.

**Cause.** A copy reserved nothing, and the old files stayed until it was complete.

**Fix.** A copy reserves its size from [the disk budget](../disk-budget.md), or does not begin. If it would fit in place of the old files, and a majority is sound without them, the replica is deleted and rejoins as an empty disk.

**Test.** `a_replica_makes_way_for_its_copy_but_only_beside_a_sound_majority` in `tests/suite/small_disks`.

**Cost.** The old files are gone before the copy has arrived. They could answer no fresh search.
