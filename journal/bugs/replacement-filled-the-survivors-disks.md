# Replacing a dead node filled the others' disks, and the index stayed down

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Four nodes had shards of 16 MiB, and 12 MiB to spare. One was killed. Each survivor took a copy, ran low and stopped voting in all its shards, so every commit failed for good (`replacing_a_dead_node_fills_the_others_disks`). A drain did the same.

**Cause.** The planner asked only whether a disk was low already. A move was cancelled once it was, but a cancelled copy is deleted only when its shard has a leader, which low replicas cannot elect.

**Fix.** A copy begins only if its node will then still have a quarter of the size of its replicas to spare, with the copies under way counted. A quarter is what a busy replica may hold as waste. A copy is cancelled when under a sixteenth is left, while the shard can still agree on that. The status, and `snapdex drain`, say when no node has room.

Later, copies came to reserve their size from [the disk budget](../disk-budget.md), and low replicas to go on voting down to half of the reserve. Below that, an unfinished copy is deleted at once, but a finished one whose move is cancelled stays until its shard has a leader. Nodes that share a disk each count all of its room.

**Test.** `nodes::room::a_dead_node_is_not_replaced_until_the_others_have_room`, and in `placement`, `a_lost_node_is_replaced_only_as_far_as_the_others_have_room` and `a_copy_is_given_up_before_its_disk_is_low`.

**Cost.** A cluster whose disks are over about three quarters full stays yellow after a death, with two replicas, until it is given room. The map's leader sends each node one more small request in each round.
