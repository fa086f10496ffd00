# A shard waits for a node that an abandoned map omits

Harm: hang
State: open
Found by: an independent tester of the fixes to the map

**How it showed.** After a restore, a drain moved a shard of two replicas from node-1 to node-3. Both came back with folders from before the restore. Every member was up, but searches and commits failed for the 60 s that were watched,
and health was red with no problem named. No answer was wrong. Emptying node-2's folder ended it.

**Cause.** As read from the logs and the code: the abandoned map wins, and lists node-1 and node-2. Node-2's log waits for node-3, to which that map gives no replica. The link counts node-2 as sound (`judge` in `loss_detection.rs`), so it does not give the index up.

**Fix.** None has been tried. The link could count a replica as unusable while it waits for a node that the map omits.

**Test.** `tests/known-issues/histories/a_shard_waits_for_a_node_that_an_abandoned_map_omits.py`, which is expected to fail.

**Cost.** None.
