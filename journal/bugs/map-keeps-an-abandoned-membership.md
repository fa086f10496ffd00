# The map keeps a membership that its group has abandoned

Harm: hang
State: open

**How it showed.** A and B commit a change of membership, and the map hears of it. B is rolled back, and goes on with C by an attestation while A is silent, so the change is lost.
In 2 of 4,000 seeds of the consensus simulation, the group's later changes then all had lower indexes than the lost one, or the same. A model of placement shows what follows: if the lost membership has
a node that is to leave, that move never ends, and the shard makes no other. Commits and searches go on. It has not been seen in a real cluster.

**Cause.** The witness does not rely on changes of membership, but the map keeps whichever has the highest index, and hands it to members that start.

**Fix.** None. Ordering memberships by their terms would mend those two seeds, but not a group that makes no further change, nor one whose terms have gone back. The leader should log its membership again
whenever the map's is not in its log, once that log is longer. Rebuilding the index ends a shard's move.

**Test.** `a_move_ends_although_the_group_has_abandoned_a_membership_that_the_map_knows`, in placement's tests, is expected to fail.

**Cost.** None.
