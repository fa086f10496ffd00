# A forgotten standby enrolled again

Harm: loss, wrong answer
State: fixed
Found by: an independent tester of the change to enrolment (a model)

**How it showed.** It was forgotten and then promoted for staging, and deposed production.

**Cause.** The first `snapdex forget` only removed it, and a standby goes on applying for a minute after it stops streaming.

**Fix.** The map keeps the folder as forgotten.

**Test.** `a_forgotten_standby_does_not_take_over`.

**Cost.** Undoing it takes a new clone, or another address.
