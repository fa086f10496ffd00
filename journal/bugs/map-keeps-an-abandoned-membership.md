# The map kept a membership that its group had abandoned

Harm: hang
State: fixed

**How it showed.** A and B commit a change of membership, and the map hears of it. B is rolled back, and goes on with C by an attestation while A is silent, so the change is lost.
In 2 of 4,000 seeds of the consensus simulation, the group's later changes then all had lower indexes than the lost one, or the same. A model of placement shows what follows: if the lost membership has
a node that is to leave, that move never ends, and the shard makes no other. Commits and searches go on. It has not been seen in a real cluster.

**Cause.** The witness does not rely on changes of membership, but the map keeps whichever has the highest index, and hands it to members that start.

**Fix.** Each member is told the membership that the map has. A leader whose own is different, and has no higher index, logs its own again after that index. If its log is too short, it first adds empty entries.
The map and the members that it starts then take the leader's by their usual rule. The rules for voting are unchanged.
Ordering memberships by their terms would not have helped a group that makes no further change, nor one whose terms have gone back.

**Test.** `a_leader_supersedes_a_membership_that_the_group_has_abandoned`, and `a_node_has_its_group_supersede_a_membership_that_only_the_map_knows` for the node's part.
`a_move_ends_once_the_group_has_superseded_an_abandoned_membership` shows that placement needs no more than that; its group is a model, so it passes without the fix. The consensus simulation's checker now keeps the highest index, as the map does.

**Cost.** As many empty entries as were abandoned, at up to 1,024 a tick. The group makes no other change of membership meanwhile.
