# A promoted standby that was never enrolled took commits

Harm: loss
State: fixed
Found by: an independent tester of the fixes to failover (a model)

**How it showed.** It was cloned during an outage of the nodes. Both servers then committed, and searches omitted its rows.

**Cause.** It counted as a restored backup, which asks nobody. A server with no map also took itself to have no rival.

**Fix.** Every promoted standby claims the epoch, and confirms its commits. Having no map now counts as having a rival. One that the nodes reach at the holder's own address still takes writes, as a restored backup there does.

**Test.** `a_promoted_standby_that_was_never_enrolled_takes_no_write`.

**Cost.** A staging copy that was made as a standby needs `start_over` with `only_primary`.
