# One open transaction filled the heap of every replica

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** A loop that deleted 10 MB of keys and rolled back to a savepoint took a node to gigabytes (`open_transaction_fills_the_nodes_memory`). So did one very large `UPDATE` on PostgreSQL. A follower that had lost the feed grew in the same way.

**Cause.** A replica holds every change until it learns how the writer ended, and nothing limited that. The stand-in refunded changes that were rolled back, which the replicas still held. Saving them made further copies.

**Fix.** Each node reports its `--change-memory`. The link charges every change to the least of those, or to the stand-in's `--max-changes`, and refuses with 53000. A prepared transaction that is sent again is never refused. The list of changes is saved without being cloned. A replica whose node has lost the feed stops applying its log.

**Test.** `open_transactions_cannot_pass_a_nodes_memory_for_changes`, `changes_that_were_rolled_back_count_against_a_stores_allowance_on_the_nodes` and `a_node_without_the_feed_stops_taking_changes_until_it_has_the_feed_again`.

**Cost.** A new limit: with nodes of 8 GiB, open transactions may update about 8 million rows in all. It is for the whole cluster, however many nodes share the shards. A replica without the feed keeps its log on the disk, and a leader in that state stops acknowledging.
