# A restarted standby called a new snapshot too old

Harm: other
State: fixed
Found by: an independent tester of standbys (a model)

**How it showed.** A report got 72000 once a transaction from before the restart had committed.

**Cause.** That commit could not be told from those which the worker had never read.

**Fix.** The worker notes every commit that it reads.

**Test.** `a_transaction_that_spans_the_restart_makes_no_new_snapshot_too_old`.
