# One node whose disk hung stopped every move in the cluster

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** The fsyncs of one node of six stopped returning, and another node died. None of its replicas had been replaced after 50 s (`a_stalled_disk_stops_every_move`).

**Cause.** One task both followed the map and saved it. So the node stayed at an old version while it answered polls, and each stage of a move waits for all the nodes that answer.

**Fix.** Saving has a task of its own. Replicas are still opened and deleted only by the saved map. That left 8 of 12 replicas unreplaced, since the planner also chose the sick node as a target, and waited five minutes for it. A copy whose replica is not even opened within 15 s is now sent elsewhere.

**Test.** `nodes::stalled_disk`.

**Cost.** None.
