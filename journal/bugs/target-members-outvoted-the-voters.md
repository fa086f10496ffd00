# During a move, the wrong members decided between histories

Harm: broken promise
State: fixed

**How it showed.** Seed 1731 of `members_with_a_witness_survive_moves` was stuck. Two of five voters were of an abandoned history, and the other three went on committing. But those two were half of the target members,
so nobody outvoted them and the move could not end. Real nodes would have broken that tie after about half a minute.

Tracing it showed a worse case. D is a learner that is to replace C. A is silent, B is rolled back, and B and C go on and commit. D then takes the log of A. When they all meet, A and D are a majority of the target members,
so B and C delete their logs, with commits that the database relies on. By the code it gives no wrong answer, since the database sends the changes again or the index is rebuilt. That was not tried in a real cluster.

**Cause.** A member gave way to a majority of the *target* members. During a move those include learners, which take the log of any leader, and leave out voters. The model counted all its machines, so it had neither case.

**Fix.** In a shard or the map, the majority is one of the voters of the committed membership that the map knows.

**Test.** `a_learner_does_not_help_a_member_that_was_left_out_to_outvote_the_others` and `a_voter_that_is_leaving_helps_to_outvote_those_that_were_left_out`.
The model now lets the voters of any committed membership decide, however old it is, and loses a commit without the safeguard `VotersDecide`.

**Cost.** A learner no longer helps to outvote anybody. If a voter is down during a move, and the other two are of different histories, they wait for the 5 s or more after which one gives way.
