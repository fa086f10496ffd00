# A node that was short of disk passed its memory

Harm: crash
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** A node that took no changes grew to 430 MiB of 256 after 56,000 commits to 60 shards (`a_node_that_is_short_of_disk_passes_its_memory_limit`).

**Cause.** Each replica queued up to a million commits whose changes it lacked, and each checkpoint copied the queue.

**Fix.** The queues are charged to [one share](../replicas-share-memory.md), and their copies share memory. A replica that has no room takes no more of the feed, and reads it from the database later. At most four replicas read at once.

**Test.** `replicas_that_get_no_changes_stop_taking_the_feed_and_catch_up_later` in `engine/index`.

**Cost.** The database keeps the feed for such a replica, as for one that is down. After four million commits the replica must copy a peer.
