# A restart of a standby's worker ends its reports

Harm: other
State: open
Found by: an independent tester of the promises (a model)

**How it showed.** An open report got 72000, which blamed the relay.

**Cause.** The order of commits is only in the memory of the worker.

**Fix.** None. The message and the manual now name the worker.

**Test.** `restart_of_a_standbys_worker_ends_its_reports` in `tests/known-issues` is expected to fail.
