# A returning connector needed an operator if its successor had died

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** Searches were refused until `snapdex adopt`.

**Cause.** A takeover dropped the deposed connector.

**Fix.** It shares the new holder's log, so it stays as an absent standby, with the new holder's floor. [The design](../enrolment.md) has the options.

**Test.** `a_connector_that_returns_takes_over_from_its_dead_successor`.
