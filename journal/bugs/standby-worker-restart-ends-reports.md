# A restart of a standby's worker ends its reports

Harm: other
State: partly fixed
Found by: an independent tester of the promises (a model)

**How it showed.** An open report got 72000, which blamed the relay.

**Cause.** The order of commits is only in the memory of the worker.

**Fix.** A worker that ends saves where it had placed the snapshots of REPEATABLE READ transactions, and the next begins with those. A worker that is killed takes the sessions with it anyway.

A snapshot that has not been searched at is still refused, as it is after a restart of the primary's relay. To place it, the next worker would need the whole order of commits, and would have to go on from the very record at which the last one stopped. It goes on from a checkpoint.

**Test.** `a_report_that_has_searched_outlasts_restarts_of_the_worker`. `restart_of_a_standbys_worker_ends_a_report_that_has_yet_to_search` in `tests/known-issues` is expected to fail.

**Cost.** None.
