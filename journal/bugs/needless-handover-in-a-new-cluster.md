# The death of a node can make a new cluster's leading store hand over

Harm: broken promise
State: fixed
Found by: the independent checker of the promises

**How it showed.** Nodes with the only copies of some shards were killed in a cluster's first second. The leading store took itself to be cut off, and handed over to one that reached those shards no better. That ended every session, and aborted an open transaction on another table.
It recurred in 1 of 189 tries, and in none of 224 with a cluster that had first been green. No commit was lost.

**Cause.** Two made a follower seem fitter than it was. Which of them struck in that one run is not known.

- Each store counts the shards that it cannot reach by its own copy of the map. A follower that has not yet heard of the new index counts none.
- A link counts as broken after three rounds of probes, and a starved follower's rounds are longer. With one follower paused for 0.45 to 0.9 s at a time, the leader handed over in four runs of four.

**Fix.** A store's fitness also says which nodes it misses. Two that miss the same nodes are equal in this, whatever their maps.
It also has the number of its round. The leader hands over only to a store that still seems fitter after four more of its own rounds. The four runs then kept their leader.

**Test.** `a_store_is_no_fitter_for_not_knowing_what_a_dead_node_had` in `protocol`, and `a_store_is_no_fitter_for_being_slow_to_notice_a_death` in `consensus`.

**Cost.** A store that is cut off from the nodes hands over up to 0.3 s later. A heartbeat's answer has up to three more bytes, or thirteen while a node is down.
