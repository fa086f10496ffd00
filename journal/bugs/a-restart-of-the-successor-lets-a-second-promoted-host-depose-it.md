# A restart of the accepted successor lets a second promoted host depose it

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Two listed standbys had been promoted, and one was fenced. The accepted one was down for 9 s. Both then took writes, and searches were refused until `adopt --accept-loss`.

**Cause.** `free_writers` takes a host that does not answer for no rival, so it deposes the holder for a server that lacks the floor. That is also what a second failover, to a sibling with the same timeline's number, needs. No fix has been tried.

**Test.** [`a_restart_of_the_successor_lets_a_second_promoted_host_depose_it`](../../tests/known-issues/connector/a_restart_of_the_successor_lets_a_second_promoted_host_depose_it.py) has the steps, and is expected to fail.
