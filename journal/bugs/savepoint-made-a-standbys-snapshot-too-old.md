# A savepoint from before a restart made a standby call a new snapshot too old

Harm: other
State: fixed
Found by: an independent tester of the core and the record (a model)

**How it showed.** A transaction wrote in a savepoint, and stayed open while the relay or the standby's worker restarted. A later report got 72000 once that had committed.

**Cause.** A standby's snapshot lists subtransactions among those that are running. The worker [noted](restarted-standby-calls-a-snapshot-too-old.md) only the top-level id of each commit, so a subtransaction looked like a forgotten commit.

**Fix.** It notes the subtransactions in the commit record too.

**Test.** `nor_do_the_savepoints_of_one_that_spans_a_restart_of_the_relay`.

**Cost.** Each commit record is parsed. That was not timed.
