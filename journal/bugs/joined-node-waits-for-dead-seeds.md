# A node that has joined does not follow a move while half of its seeds are dead

Harm: hang
State: fixed
Found by: an independent tester of [the fix for joined nodes](joined-node-and-its-seeds.md), which caused it

**How it showed.** One of a node's two seeds died, and the database moved. The node refused searches from then on. In a cluster of four, the map had no leader and commits stopped. Removing the dead seed failed there, and did not help in a cluster of five.
The node's status gives the remedy, which is to restart it with the live stores in `--join`. The other nodes advise `snapdex remove` or `snapdex vouch`.

**Cause.** One seed of two is not a majority, since it could be a copy at a recycled address. And the node cannot hear of a removal while it has the old id.

**Fix.** None. Ignoring silent seeds would bring back the wrong answer that the rule prevents.

An attempt asked the other founding nodes in place of a silent seed. The node then followed if its own database was down, no founding node stayed, and two or more had left, which were more than the silent ones.
That cured the stall, but gave a wrong answer where the node now refuses. The seeds were `node-1` and `node-2`, the founding nodes were down, and a staging copy had the names and the addresses of `node-2` and `node-3`.
When the live store was paused for 10 s, the node went over to the copy and counted a deleted row. So the attempt was dropped.

The node gets the same answers in both cases: its store and `node-1` are silent, and the other two have an id that continues its own. So any rule that follows the move also follows that copy.
Nor can it go by a removal that the other cluster reports, since a copy's operator may remove nodes too. A node with three seeds outlasts the death of one.

**Test.** `tests/known-issues/recovery/a_joined_node_does_not_follow_a_move_while_half_its_seeds_are_dead.py`, which is expected to fail.

**Cost.** None.

**Later.** The code above is gone, and so are the scripts: the map now [records which stores it follows](../stand-in-and-the-epoch.md). A database that has moved as a whole needs `snapdex adopt`. The tests are in `tests/suite/addresses/adoption.rs`.
