# Stores whose checkpoints were ahead of the group's log skipped new commits

Harm: lost commit
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two stores lost their logs and kept their checkpoints. The third, which was behind, led and used the same indexes again. The two skipped those entries as
applied, and the next failover lost them (`stores_diverge_after_two_logs_are_lost`).

**Cause.** A checkpoint had an index and no identity, and a member reported only the end of its log.

**Fix.** A store's checkpoint has a lineage. If the log does not reach it, it becomes the log's base, so the old commits survive too. A replica's or a map voter's checkpoint that its
log does not account for is replaced by the leader's.

**Test.** `checkpoints_that_know_their_lineage_stand_in_for_lost_logs` and `other_checkpoints_that_are_ahead_of_the_log_are_replaced` in `consensus`, and
`commits_survive_in_checkpoints_when_the_logs_that_had_them_are_lost` in the suite.

**Cost.** A node that has lost its log copies its replicas again, even if their checkpoints were current. So does a replica that crashed just after it had installed a peer's.
