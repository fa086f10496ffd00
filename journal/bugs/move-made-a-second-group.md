# A move and a rolled-back disk made a second group

Harm: broken promise
State: fixed

**How it showed.** In scripted simulations, and in the model. No random run had met it. In both cases D is to replace C, and A and B remove C, which hears nothing of that. B is then rolled back.

1. D lacks the removal too. A is silent, C and D answer B, and B goes on with C by the witness. D is cut off from those two before it hears from their leader, and takes the log of A, which has promoted it.
2. C still holds a pairing promise of B, which B had broken. B rejoins on that promise and an attestation, although D reports that C is no longer a member.

A and D then commit, and so do B and C. When they meet, one pair gives up its logs. So a shard could lose changes that it had acknowledged, and the map too. By the code that costs a rebuild and gives no wrong answer,
since a replica answers only once it has the changes of every commit that it needs. That was not tried in a real cluster. The stores were not affected: they have no witness, and no moves.

**Cause.** During a move the rejoin rule leaves out at most one member, so that those left out are no majority of any membership. That assumed that whoever has answered stays with the new history.
But nothing binds a learner until the new leader reaches it. And the third way ignored the memberships in the reports, since without a witness no change can commit behind the partners' backs.
The models with a witness had no history with two changes and a learner that lags, or with a change and a promise.

**Fix.** In a group with a witness, a leader commits an empty entry before each change of voters. For a promotion it logs that only once the learner has the membership in force. So either the learner's report
names that membership, or the entry never commits. And partners answer for a member only if they are a majority of the newest memberships that anybody names.

**Test.** `a_learner_that_has_answered_makes_no_second_group_with_the_member_that_was_left_out` and `a_partner_that_was_removed_unawares_makes_no_second_group`.
The model loses a commit without the safeguard `Barrier`, and has the second case in `nor_is_it_when_a_partner_was_removed`.

**Cost.** Each change of voters in a shard or the map takes one more commit, and at least one more tick of 50 ms. No format or message has changed.
