# A shard waited for a node that an abandoned map omitted

Harm: hang
State: fixed
Found by: an independent tester of the fixes to the map

**How it showed.** After a restore, a drain moved a shard of two replicas from node-1 to node-3. Both came back with folders from before the restore. Every member was up, but searches and commits failed for the 60 s that were watched,
and health was red with no problem named. No answer was wrong. Emptying node-2's folder ended it.

**Cause.** The abandoned map won, and listed node-1 and node-2. Node-2's log waited for node-3, to which that map gave no replica. The link counted node-2 as sound, so it did not give the index up.

**Fix.** The link gives up a shard that has had no leader for 15 s, if its group has a member that the map omits (`has_omitted_member` in `loss_detection.rs`). The index is then [rebuilt](lost-index-is-never-rebuilt.md).

A sound move never looks like that. The map lists a new member before the group adds it, and drops an old one only once it has recorded a later membership. So a membership that is older than the map's does not count.
A node that is merely silent is still waited for, and the 15 s start again while one of the shard's nodes receives a copy.

**Test.** `a_shard_that_waits_for_a_node_which_the_map_omits_is_rebuilt` in `tests/suite/map_histories.rs`. `a_member_that_the_map_omits_is_waited_for_only_if_it_may_have_a_replica` in `link` has the cases that must cost no rebuild.

**Cost.** A rebuild, although one replica had every row. It could not prove that without the other voter.
