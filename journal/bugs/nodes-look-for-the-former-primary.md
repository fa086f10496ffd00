# After a failover, nodes that all move or all lose their folders do not rejoin

Harm: hang
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Every search and indexed write failed, `snapdex admit` had no effect, and the status said to start the database, which was running. Moved nodes rejoined once their `--stores` named the new primary.

**Cause.** A node without a cluster id asks only the members that it was configured with, since the addresses in a copy's saved map are its original's. The configured store is the former primary.

**Fix.** None has been tried. An operator's `admit` could let a moved node take the id that its folder had. A node's admission of itself must not, or a snapshot of a whole cluster could join its original's database.

**Test.** `admit_does_nothing_after_a_failover` and `nodes_that_all_lose_their_folders_after_a_failover_never_recover` in `tests/known-issues` are expected to fail.
