# The death of a node can make a new cluster's leading store hand over

Harm: broken promise
State: open
Found by: the independent checker of the promises

**How it showed.** Nodes with the only copies of some shards were killed in a cluster's first second. The leading store took itself to be cut off, and handed over to one that reached those shards no better. That ended every session, and aborted an open transaction on another table.
It recurred in 1 of 189 tries, and in none of 224 with a cluster that had first been green. No commit was lost.

**Cause.** It is not known. A follower that has not yet heard of the new index would count no unreachable shards, and so seem fitter. But pausing a follower meanwhile did not bring it about.

**Fix.** None has been tried.

**Test.** `tests/known-issues/recovery/a_dead_node_makes_the_leading_store_of_a_new_cluster_hand_over.py`. It is expected to fail, but it is a race that seldom shows, so it usually passes.

**Cost.** None.
