# Two emptied nodes never rejoined after a failover

Harm: hang
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** Searches and indexed writes failed for good.

**Cause.** Their configured store was the dead primary, and one node alone was not believed about the id.

**Fix.** A node whose map lists this member, by name and address, is believed if nobody contradicts it.

**Test.** `two_emptied_nodes_rejoin_after_a_failover`.
