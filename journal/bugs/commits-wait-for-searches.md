# Stalled searches made every indexed commit fail

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** While costly patterns in a key's filter occupied the nodes' threads for requests, an insert into another table failed after 15 s. The last release did not have this bug.

**Cause.** [Confirming the epoch for every commit](../one-primary.md) reused the rounds that searches share, which run on those threads.

**Fix.** Commits have rounds of their own, on the runtime and the channel that Raft uses.

**Test.** `tests/suite/nodes/stalled_searches.rs`, which stops those threads.

**Cost.** Commits and searches no longer share their questions to the voters.
