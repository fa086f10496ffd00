# A distant database never got its epoch back after a restart

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With a round trip of 220 ms to the nodes, all worked until PostgreSQL restarted. Then every indexed write failed with "the search cluster does not reach this database".

**Cause.** The map's leader calls a claimant back over a new connection. That takes five round trips, which had one second together. So had a standby's calls to its primary.

**Fix.** Each round trip has a second. A node that asks another to make such a call waits 3 s for it.

**Test.** `a_call_by_address_has_its_limit_for_each_round_trip`. The tester's whole cluster at 220 ms passed too, but no test repeats that, so the longer waits around a claim are not pinned.

**Cost.** A server that answers each step only just in time holds its caller for 4 s. One that is silent still does for a second.
