# A replica kept a checkpoint of an abandoned history, and skipped committed entries

Harm: broken promise
State: fixed

**How it showed.** B is rolled back while A is silent, and rejoins with C. A returns, is elected, and B copies its checkpoint. C is elected before B has gone on from there.
B then logged and acknowledged C's entries, but applied none up to the checkpoint's index, so its state differed from its peers' for good. It took 3 of 24,000 runs of the consensus simulation.
A replica that repairs itself, or has fallen behind the feed, copies any peer, and came to the same harm even if that peer was already known to be of another history.

By the code, it gives no wrong answer: both histories log the same numbered changes, a replica applies them only without gaps, and it answers only once it has reached each commit's mark. So it stops at the gap. That was not tried in a real cluster.

**Cause.** A peer's checkpoint counted as proven, since it holds only committed entries. With a witness, those can be abandoned.

**Fix.** Every checkpoint is offered with its source's history, and is refused if that conflicts with the copier's log. Otherwise it is in doubt until that log is committed as far, and is replaced if a leader or the log lacks its last entry.

At first the doubt was kept in memory. A copier that had another, uncommitted entry at the checkpoint's index then took the copy for its own after a restart. Now the log saves each copy's index and history
before the caller may install it, and keeps them until it has committed that entry or begins after it. A member that starts with a checkpoint at such an index is in doubt again.

A copier could also attest by what it found in the copy, and name the other entry of its own log as the one that completes it. It now attests to nothing while the two differ.

**Test.** `a_checkpoint_of_a_leader_that_is_then_left_out_is_replaced`, `a_caller_cannot_copy_a_peer_that_was_left_out`, `a_copy_of_a_peer_that_is_then_left_out_is_replaced` and `a_leader_whose_log_contradicts_its_copy_of_a_peer_has_it_replaced`.
The random runs with a witness copy peers too. For restarts there are `a_copy_that_the_log_contradicts_is_replaced_after_a_restart_too`, `a_copy_is_still_in_doubt_after_the_log_has_committed_other_entries` and
`a_copy_stays_in_doubt_however_many_later_ones_are_never_installed`. The attestation is in `a_member_attests_to_no_log_that_contradicts_its_copy`.

**Cost.** The offer of a checkpoint has a new field. A member offers none while it installs one. Each copy of a shard or of the map waits for one more fsync of the log.
The log's metadata has a new field, which older folders are read without.
