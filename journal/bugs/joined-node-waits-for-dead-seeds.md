# A node that has joined does not follow a move while half of its seeds are dead

Harm: hang
State: open
Found by: an independent tester of [the fix for joined nodes](joined-node-and-its-seeds.md), which caused it

**How it showed.** One of a node's two seeds died, and the database moved. The node refused searches from then on. In a cluster of four, the map had no leader and commits stopped. Removing the dead seed failed there, and did not help in a cluster of five.
The node's status gives the remedy, which is to restart it with the live stores in `--join`. The other nodes advise `snapdex remove` or `snapdex vouch`.

**Cause.** One seed of two is not a majority, since it could be a copy at a recycled address. And the node cannot hear of a removal while it has the old id.

**Fix.** None. Ignoring silent seeds would bring back the wrong answer that the rule prevents. The node could ask the other founding nodes in place of a silent seed, but that has not been tried.

**Test.** `tests/known-issues/recovery/a_joined_node_does_not_follow_a_move_while_half_its_seeds_are_dead.py`, which is expected to fail.

**Cost.** None.
