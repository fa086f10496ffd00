# The death of a node can make a new cluster's leading store hand over

Harm: broken promise
State: partly fixed
Found by: the independent checker of the promises

**How it showed.** Nodes with the only copies of some shards were killed in a cluster's first second. The leading store took itself to be cut off, and handed over to one that reached those shards no better. That ended every session, and aborted an open transaction on another table.
It recurred in 1 of 189 tries, and in none of 224 with a cluster that had first been green. No commit was lost.

**Cause.** One cause is certain. Each store counts the shards that it cannot reach by its own copy of the map. A follower that has not yet heard of the new index counts none, and so seems fitter. Whether that was the cause of the one run is not known, since pausing a follower did not bring it about.

**Fix.** A store's fitness also says which nodes it misses. Two that miss the same nodes are equal in this, whatever their maps.

**Still open.** A follower that notices a death over 0.75 s later than the leader does, as on a starved machine, still seems fitter. Waiting longer would delay every handover that is needed.

**Test.** `a_store_is_no_fitter_for_not_knowing_what_a_dead_node_had` in `protocol`. `a_dead_node_makes_the_leading_store_of_a_new_cluster_hand_over` stays in `tests/known-issues`, since it shows too seldom to prove anything.

**Cost.** A heartbeat's answer has one more byte, or up to eleven while a node is down.
