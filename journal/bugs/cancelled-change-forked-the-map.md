# A change that was cancelled forked the map, and its leader never changed it again

Harm: hang
State: fixed

**How it showed.** On a busy machine, a drain in `they_hold_when_nodes_come_and_go` never ended. The map's new leader had applied five entries, but the map had gained one version.

**Cause.** A request for the live map begins the leader's epoch, and gives up after 500 ms. Its proposal stayed in the log, so the next request made another map of the same version, with another nonce. The leader's own copy took the first, and then conflicted with the last. This was worked out from the nodes' files, and the run was not reproduced.

**Fix.** A change first waits for the outcome of the last proposal, whoever made it (`node/map/pending_proposal.rs`).

**Test.** `the_next_change_waits_for_a_proposal_whose_caller_has_given_up` tests that wait, and `a_change_is_made_to_the_map_of_one_that_was_proposed_and_given_up` runs the race in a real Raft group.

**Cost.** None. A request that gives up does not note that the epoch has begun, so the next begins another. That is harmless, and ends with the leader's first round of placement, which never gives up.
