# A rebuild without room took the cluster down

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A rebuild ran through the reserves of all the nodes. Their disks counted as failed, so the map had no leader to drop the new generation, and no commit succeeded again.

**Cause.** Nothing compared a build with the free space, and neither seals nor the log reserved any.

**Fix.** The link admits bulk work only as fast as [the disk budget](../disk-budget.md) of a majority allows, and refuses it at 1.5 reserves. Seals and rewrites of the log reserve their space.

**Test.** `a_rebuild_that_does_not_fit_fails_and_changes_nothing` in `tests/suite/small_disks`.

**Cost.** A build needs half a reserve more free space, and is slowed on a nearly full disk.
