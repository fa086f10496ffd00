# After a failover, nodes that all move or all lose their folders do not rejoin

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Every search and indexed write failed, `snapdex admit` had no effect, and the status said to start the database, which was running. Moved nodes rejoined once their `--stores` named the new primary.

**Cause.** A node without a cluster id asks only the members that it was configured with, since the addresses in a copy's saved map are its original's. The configured store is the former primary.

**Fix.** `admit` refers each node to the primary: the holder in its saved map, or the one at `--database`. That server stands in for the configured stores until the map has a holder. If no primary answers, the command fails and says so.

Two other fixes were rejected by reasoning. A moved node could just take the id in its folder. But a database whose list of nodes has changed altogether has drawn another id by then, so they would not meet.
Emptied nodes could follow whichever primary calls them. But a new cluster at recycled addresses would then be taken over by the old one's database.

**Test.** `postgres::admission`.

**Cost.** Emptied nodes need one command after a failover, unless their configuration has been updated. The referral is in memory, so a node that restarts before the map has a holder must be admitted again.
