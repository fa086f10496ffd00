# The rollback of a load that had searched freed no exhausted disk

Harm: hang
State: fixed
Found by: an independent tester of the fixes to disks and memory (a model)

**How it showed.** A load searched, another program took most of the reserves, and the load was rolled back. Health stayed red.

**Cause.** A replica that [hears of an abort early](rolled-back-load-kept-the-disks-full.md) could take more of the writer's changes afterwards, and a search of its own changes would have seen only those. So the link announced only writers that had never searched.

**Fix.** The replica remembers such a writer until the abort comes in its stream, and discards its further changes. The list is in its checkpoints, so it holds after a restart or a copy. Every large writer is now announced.

**Test.** `so_does_the_rollback_of_a_load_that_has_searched` in `tests/suite/small_disks`, and the script `abort_ahead_of_the_stream_closes_own_snapshots` in `engine/index`.

**Cost.** A manifest ends with one more list. Those without it still open.
