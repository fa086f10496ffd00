# An index with 64 or more replicas made every node exit, at every start

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In a cluster of 65 nodes, one `create_index` with `number_of_replicas` 100 ended them all (`many_copies_crash_every_node`).

**Cause.** A definition could ask for 1,024 replicas, but a Raft group can have only 64 members, and a node exits if a replica cannot join its group.

**Fix.** `number_of_replicas` may be at most 62, which leaves room for a move. Placement applies the same limit to definitions that were accepted earlier.

**Test.** `refusals_name_their_cause` for definitions, and `a_shard_never_gets_more_copies_than_a_group_can_have_during_a_move`.

**Cost.** A larger `number_of_replicas` is refused even in a small cluster, where it used to mean a copy on every node. No such map can be met: only the nodes store the map, and a node refuses a folder of an earlier release until it is emptied.
