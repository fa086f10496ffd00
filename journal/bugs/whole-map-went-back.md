# Nodes whose disks are all from before a failover follow the deposed primary

Harm: wrong answer, loss
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Both servers committed, and searches followed the deposed one.

**Cause.** Voters that hear from all their peers ask no witness.

**Fix.** None yet. The successor was up and the old map names it, so asking the witnesses would notice.

**Test.** `nodes_from_before_a_failover_follow_the_deposed_primary` in `tests/known-issues` is expected to fail.
