# The map was not made again when no voter had a usable copy

Harm: hang
State: fixed

**How it showed.** Three of four nodes came back at once with old or empty folders, and the fourth's `map` file had been damaged. All were up, and the map never had a leader again, so a stale index was not rebuilt.
Commits went on, and no answer was wrong. Only emptying every node's folder ended it.
A node that took itself for the map's only voter, and had lost its log, exited at every start until its folder was emptied. One simulation of 2,000 met that with three nodes.

**Cause.** The one voter with the group's log had no checkpoint to go with it, so it could neither apply that log nor refill the others. Nor can voters that have all lost their logs reach the entry that made their membership.
A new map was made only if no node had any copy.

**Fix.** When all the voters are up and have had no leader for 15 s, the first of them [refounds the group](../histories-before-epochs.md#a-map-that-can-elect-no-leader) from the latest copy that a voter or a store has.
An only voter discards a log or a replica that it cannot use, and goes on from its cached copy. A cluster's only node sets a damaged log aside, as other nodes do.

The new map keeps the old one's `bootstrap_id` and epochs, and only names another Raft group. A new `bootstrap_id` would have needed a new rule for which hint replaces which, and that rule would also have replaced
the later changes of an old group that recovered at the last moment. Repairing the old group in place was rejected too: it would have meant lowering the rejoin rule's bounds. That rule is unchanged.

**Test.** `tests/suite/lost_maps.rs`, and the model in `tests/model/refounding.rs`.

**Cost.** The map has one more field, and a node's report has one, so their formats changed. There is one new request. The first voter polls the others once a second while it knows of no leader.
