# Under writes, `snapdex cleanup` could wait for ever behind other merges

Harm: hang
State: fixed

**How it showed.** With four clusters on three busy cores, three runs of the promise checker gave up on a `snapdex cleanup` after 120 s.

**Cause.** A replica rewrote the segments that the operator had asked for only when it had nothing to delete or merge, and no segment with more waste.
If writes made such work faster than the node could do it, their turn never came.

**Fix.** While writes go on, a replica starts only rewrites that include a segment which the operator is waiting for, until there is none that fits on the disk.
Those three runs then passed on the same cores. A cleanup is still slow there: one of 24 shards took over 120 s, with a single merge slot on each node.

**Test.** `a_request_ends_although_writes_make_more_work_than_merges_can_do` in `crates/engine/index/tests/cleanup.rs`.

**Cost.** During an operator's cleanup, a replica's other merges wait, so it may have more segments for a while.
