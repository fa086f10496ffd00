# A second failover soon after the first needed an operator

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** The second standby was refused until `snapdex adopt`.

**Cause.** A failover dropped every standby.

**Fix.** They stay enrolled. [The design](../enrolment.md) has the options.

**Test.** `a_second_standby_takes_over_from_the_first_without_ever_having_followed_it`.
