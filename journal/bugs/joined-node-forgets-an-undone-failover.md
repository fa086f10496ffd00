# A node that has joined forgets the primary of a failover that is undone

Harm: hang
State: open
Found by: an independent tester of [the fix for joined nodes](joined-node-and-its-seeds.md), which caused it

**How it showed.** PostgreSQL failed over, but a firewall kept three joined nodes from the new primary, so the operator went back to the old one. Those nodes never called it again.
Commits and searches went on, the latter through other nodes. Health stayed yellow, and blamed the network, until the three were restarted.

**Cause.** A node that is to follow its seeds replaces the stores' addresses before it has taken the new id. Nothing puts the old ones back if the seeds return first.

**Fix.** None. The node could learn the addresses again from the seeds that stay, but that has not been tried. The fix that caused this was kept, because the bug that it cured gave wrong answers.

**Test.** `tests/known-issues/postgres/a_joined_node_forgets_the_primary_of_a_failover_that_is_undone.py`, which is expected to fail.

**Cost.** None.
