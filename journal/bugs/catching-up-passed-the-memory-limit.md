# A node passed its memory while it caught up

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A node with `--memory 256` and 60 shards missed 400 MB of updates, and grew to 448 MiB when it came back (`a_node_that_catches_up_passes_its_memory_limit`).

**Cause.** Each group had a window of 4 MiB, a queue of 4 MiB to its replica, and five tails of at least 256 KiB, each of which could be passed by a whole batch.

**Fix.** Messages and deliveries shrink with the number of busy groups. Queued entries, decoded entries and tails each have [one share](../replicas-share-memory.md).

**Test.** `queues_that_nobody_empties_leave_memory_for_a_caller_that_waits` in `cluster/consensus`, `shared_memory` in `engine/index`, and the second half of `node_budget::lagging`.

**Cost.** A small node catches up in smaller segments, which it must then merge.
