# The connector panicked when it lost its replication connection

Harm: crash
State: fixed
Found by: an independent tester of the connector (a model)

With large transactions open, ending the slot's sender sometimes made the process exit with "a task ends only by failing".

**Cause.** A failing decoder closes its channel before it has dropped its writers. The task at the other end then returned success first, which the supervisor took to be impossible.

**Fix.** The supervisor passes over tasks that ended because a peer did, and reports the first real failure.

**Test.** `supervisor::tests::a_failure_is_reported_even_if_its_peers_end_first`, which forces that order.

**Cost.** None.
