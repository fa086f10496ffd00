# Dropping an index freed no full disk

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Another program filled every disk. `drop_index` committed, but no file was deleted.

**Cause.** The map's voters had no room to log the drop, and only a saved map deletes a replica.

**Fix.** A process holds ballast, and releases it when its disk is full or has failed.

**Test.** `dropping_an_index_frees_disks_that_are_completely_full` in `tests/suite/small_disks`.

**Cost.** Up to 48 MiB of a disk that has under 4 GiB free. A program that goes on writing can take the released space first.
