# A standby that was cloned again passed for enrolled

Harm: hang
State: fixed
Found by: an independent tester who followed up leads (a model)

**How it showed.** The status called it ready, and its promotion then needed `snapdex adopt`.

**Cause.** The status compared addresses, and the map still had the earlier folder.

**Fix.** Each report says whether that very standby has saved its enrolment.

**Test.** `a_standby_that_was_cloned_again_is_not_ready_until_it_is_enrolled_itself`.
