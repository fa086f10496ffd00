# Promoting a standby that had been away needed an operator

Harm: hang
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** Indexed writes failed for good, although it had every commit.

**Cause.** A standby was dropped after `--replace-after`.

**Fix.** It is only marked as absent. [The design](../enrolment.md) has the options.

**Test.** `an_absent_standby_holds_no_voter_up_and_still_takes_over`.

**Cost.** Its takeover needs every voter, or the old primary. A standby that is put to another use needs `snapdex forget`.
