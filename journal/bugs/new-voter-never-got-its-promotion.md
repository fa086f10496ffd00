# A connection that was reset during a replica's move stopped its shard's commits for good

Harm: hang
State: fixed
Found by: an independent tester of the cluster's fixes (a model)

**How it showed.** A shard's only replica was drained off a node with a slow disk, while rows of 1.2 MB were written and connections were reset. After the faults had ended, every write failed with 57014 until the old node was restarted. Health was yellow, and the idle cluster sent 20 MB a second (`a_move_of_a_lone_replica_stops_its_shard_for_good`).

**Cause.** Until a new voter has the entry that promotes it, the leader cuts its acknowledgements down to the commit index. After a lost message Raft probes, and goes on only when an acknowledgement raises `matched`. If a whole message of uncommitted entries lay before the promotion, the leader sent that message for ever. A group that needs the new voter for its majority could then commit nothing.

**Fix.** The leader goes on sending after the index that was really acknowledged. What counts towards a commit is cut as before.

**Test.** `a_lost_promotion_arrives_though_many_messages_lie_before_it` in `cluster/consensus`, for a group of one that grows to two, and for one of three that grows to four and loses an old voter.

**Cost.** None. Until the promotion arrives, each further loss still makes the leader begin again at the commit index.

**Why the simulation missed it.** Its entries are too small to fill a message. With messages of 64 bytes, two of 300 seeds of `one_member_survives_moves` failed without the fix, and no random-fault test failed with it.
