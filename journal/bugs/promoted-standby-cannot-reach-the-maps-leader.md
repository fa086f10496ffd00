# A promoted standby that could not reach the map's leader never got the epoch

Harm: loss
State: fixed
Found by: `check-promises --patroni`, and then two independent testers (models)

**How it showed.** Six of 40 runs gave up waiting for the successor's first commit: seeds 1200300, 1200307, 1200315 and 1200316 on PostgreSQL 15, and 1200408 and 1200414 on 18. The old primary kept the epoch, and went on taking commits under green health. A cut in either direction was enough.

**Cause.** Only the leader grants an epoch, and it called the claimant back itself. Nothing moved the leadership, because the leader reached its peers and the old primary.

**Fix.** Any voter forwards a claim. If the leader hears nothing at the claimant's address, most of the voters must reach it instead. Health is red while a promoted standby waits. It costs a commit nothing. [The design](../one-primary.md) has the options and the costs.

**Test.** The two tests `postgres::one_primary::a_promoted_standby_takes_over_*`.
