# A node that had joined forgot the primary of a failover that was undone

Harm: hang
State: fixed
Found by: an independent tester of [the fix for joined nodes](joined-node-and-its-seeds.md), which caused it

**How it showed.** PostgreSQL failed over, but a firewall kept three joined nodes from the new primary, so the operator went back to the old one. Those nodes never called it again.
Commits and searches went on, the latter through other nodes. Health stayed yellow, and blamed the network, until the three were restarted.

**Cause.** A node that is to follow its seeds replaces the stores' addresses before it has taken the new id. Nothing put the old ones back if the seeds returned first.

**Fix.** If the seeds return while the node still has its id, it takes the stores' addresses from those that stay. It forgets the other database's, so that this cannot claim it later.

**Test.** `addresses::a_joined_node_goes_back_with_its_seed_if_a_move_is_undone_before_it_has_followed`.

**Cost.** None.
