# A member that was left out acknowledged entries of the new history

Harm: broken promise
State: fixed

**How it showed.** A and B commit entries that the database does not rely on yet. A is paused, B comes back with an older disk, and B and C
go on by an attestation. Then B dies and A resumes. C acknowledged proposals that only it had, and reported A as caught up.

**Cause.** A and C had not restarted, so each went by the other's greeting from before the fork. Raft answers an append from below its
commit index with that index, and compares nothing.

**Fix.** In a group that has a witness, a leader is followed only once it has shown a history that reaches its term. A new leader greets
its followers, and one that missed the greeting asks for it.

**Test.** `a_member_that_was_left_out_acknowledges_nothing_for_the_new_history`, in the consensus simulation.

**Cost.** One more message to each follower after an election. A follower that missed it follows up to a heartbeat later.
