# A node passed its memory while its disk hung

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** With fsyncs that did not return, a node with `--memory 256` and 12 shards grew to 465 MiB (`a_stalled_disk_takes_a_node_past_its_memory_limit`).

**Cause.** Each follower took up to 64 MiB of unsynced entries.

**Fix.** Unsynced entries are charged to [one share](../replicas-share-memory.md). While it is full, a follower that has more than its equal part drops appends, and its leader sends them again. The answers that wait for one fsync are bounded too.

**Test.** `node_budget::lagging`.

**Cost.** A follower whose disk is 1/32 of its memory behind gets entries twice.
