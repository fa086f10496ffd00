# A passed-over standby deposed the primary after a switch back

Harm: loss, wrong answer
State: fixed
Found by: an independent tester of the change to enrolment (a model)

**How it showed.** It had lost the race for a failover, and went on claiming. When the first primary held the epoch again, it took over with old rows.

**Cause.** [Keeping standbys enrolled](../enrolment.md) caused it. A standby knew its predecessor only by the folder's id, which a server kept when it rejoined without a rewind. The model missed it, because no deposed server enrols again there.

**Fix.** A replaced server draws a new id when it becomes a standby, so an id holds the epoch for only one stretch.

**Test.** `a_promoted_standby_that_was_passed_over_does_not_depose_the_new_primary`.
