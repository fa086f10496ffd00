# A recovering replica waited for ever for a leader that had died

Harm: hang
State: fixed

**How it showed.** B restarts, and hears from the leader A how long its log must be. A dies before B has caught up, and C lacks A's last entries too, which were never committed.
B and C were an intact majority, but elected nobody until A came back. The consensus simulation found it, once it required any majority with a witness to go on by itself.

**Cause.** A member asks for an attestation only while it knows of no leader. Raft forgets a silent leader when it starts an election, and a recovering member starts none.

**Fix.** A recovering member forgets its leader when its election timeout has passed.

**Test.** `a_member_whose_leader_dies_before_it_has_caught_up_asks_the_witness`, and the random faults of `five_members_with_a_witness_survive`.

**Cost.** None.
