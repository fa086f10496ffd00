# The status advised adopting a detached copy

Harm: other
State: fixed
Found by: an independent tester of the change to enrolment (a model)

**How it showed.** With the primary down, that replaced the advice to promote a standby.

**Cause.** `detach` had been made the same as `start_over`, after which a server goes on reporting that it is refused.

**Fix.** One that runs apart reports nothing.

**Test.** `a_standby_that_is_not_enrolled_is_named_and_needs_adopting_after_its_promotion`.
