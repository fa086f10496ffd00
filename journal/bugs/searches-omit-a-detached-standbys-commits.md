# Searches omitted a detached standby's commits

Harm: loss
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** After `detach` or `takeover_wait`, both servers committed. Searches followed the old primary even once the network had healed.

**Cause.** A detached server stopped claiming, so nothing ended the old epoch. Neither command asked whether the old primary was fenced.

**Fix.** Only a server that the map has refused stops claiming. Any other that may have a rival needs `--only-primary` or `snapdex.only_primary`, and goes on claiming. A standby whose enrolment was incomplete no longer detaches by itself. [The design](../one-primary.md) has the options and the costs.

**Test.** `postgres::one_primary::a_promoted_standby_is_detached_only_on_an_operators_word_and_then_ends_the_old_epoch`.
