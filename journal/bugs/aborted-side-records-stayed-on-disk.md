# An aborted transaction's side records stayed on disk

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `aborted_side_records_stay_on_disk`, a shard of 5 MiB took 57 MiB after aborted deletes, while cleanup said that all had gone.

**Cause.** The changes of open transactions were saved in a segment's origin file, which lives as long as the segment.

**Fix.** They have a file of their own. The manifest names it only while one of its writers is unresolved.

**Test.** `side_records_that_were_checkpointed_leave_the_disk_when_their_writer_aborts` in `crates/engine/index/tests/cleanup.rs`.

**Cost.** One more file and fsync for a segment that is written beside an open transaction. The file stays until the last of its writers has ended. The layout of a replica's files went from 4 to 5.
