# Nodes whose disks are all from before a failover follow the deposed primary

Harm: wrong answer, loss
State: open in part
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Both servers committed, and searches followed the deposed one.

**Cause.** Voters that hear from all their peers ask no witness.

**Fix.** Each voter [now asks the servers as it starts](old-disks-revive-a-replaced-server.md), which helps if the successor is up. So the script now stops it. To wait for a silent one would let a dead standby stop all writes after each power cut.

**Test.** `nodes_from_before_a_failover_follow_the_deposed_primary` in `tests/known-issues` is expected to fail.
