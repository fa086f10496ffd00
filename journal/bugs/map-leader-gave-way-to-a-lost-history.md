# The map's leader gave way to a lost history, and then confirmed nothing

Harm: hang
State: fixed
Found by: the tests in `postgres/old_node_disks.rs`, about once in fifteen runs on a loaded machine

**How it showed.** All the nodes' folders were put back to before a failover. The map had a leader and the promoted server was up, but that never got the epoch, and every search answered 503.

**Cause.** The voters take the promoted server's map as a hint. Their new leader copies its record into a map of its own, which conflicts with the hint.
If it asked the others before they had heard of that, most voters held the hint, and its own copy gave way to it. It then confirmed no map, since its copy was of another history, so nobody's copy was ever corrected.

**Fix.** A leader that has confirmed its log takes that back as its copy, if the two have the same group and the same several voters, and the copy knows no later holder.

**Test.** `a_log_supersedes_only_another_history_of_the_same_group_and_voters` has the rule. No test forces the race. The cause was read from the saved maps of a cluster that was stuck.
