# One folder from an abandoned history stopped a shard of two copies for good

Harm: hang
State: fixed

**How it showed.** A cluster was restored, and one node then came back with a folder from before the restore. Every shard with two copies that it held elected no leader again, so its table took no commits. Health was red, with no problem listed. In a cluster of two nodes the map stopped too, so `rebuild` could not help.

**Cause.** A member gave up its log only if a majority contradicted it, and one of two is no majority. The replica that had followed the abandoned feed failed, but could not copy its peer, which gives its checkpoint to nobody while they conflict. The link saw one sound replica, and waited.

**Fix.** The map and the shards can be recomputed, so a tie is broken. While all members are up and a member's group has rival histories and no leader, it gives way when its turn comes (`wait_to_give_way` in `node/raft_group_helpers.rs`). Members that have not rejoined go first. To Raft this is an emptied disk, so the rule on who may vote has not changed. The stores still wait for an operator.

**Test.** `one_of_two_nodes_gives_up_a_disk_from_before_a_restore`.

**Cost.** Commits to such a shard pause for 5 to 10 s. If both nodes have restarted, the one that gives way may be the one with the live history, and the index is then rebuilt.
