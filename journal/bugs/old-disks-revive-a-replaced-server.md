# The disks of all the voters go back, and revive a replaced server

Harm: wrong answer, loss
State: open in part, with no safe fix
Found by: an independent tester of the known issues (a model)

**How it showed.** An only voter had a disk from before an `adopt`, or three had disks from before a failover. Searches followed the old server, and it committed, while its successor was up.

**Cause.** No witness named an adopted server, and voters that heard from all their peers asked no witness.

**Fix.** Only in part. The holder announces itself to the voters, each voter asks the servers as it starts, and the leader takes a record with a later holder. A PostgreSQL server that has heard of its replacement never claims again. The bug remains if the successor is silent or slow and the old server has heard nothing. Folders from backups also [wait for a silent standby](whole-map-went-back.md).

**Attempt at the rest.** No old disk names an adopted server, so there is nobody to wait for but an operator. In a trial, a voter whose folder was a copy waited for `snapdex vouch`, unless the others had a leader. The scripts of the only voter and of the removed voter then passed, since they used `cp -a`. But both failed as before with a snapshot, which keeps birth times, and they now use one. And a lone node whose folder had merely been copied to another disk answered nothing, with no fault at all. So it was undone.

**Why no rule covers it.** With a snapshot, the node and the old server have the very bytes that they would have had if they had been stopped before the `adopt` and started now. The adopted server is silent, as one that never existed is. That harmless run is a plain restart, so to refuse the harmful one, a lone node would need an operator after every reboot. `adopt` cannot leave a trace on the old server either, since it exists for one that is gone. [The same argument](../what-no-rule-can-notice.md) covers the other cases.

**Test.** `postgres::old_node_disks` and `an_only_voter_that_has_forgotten_an_adoption_hears_of_it_from_the_holder`. Two scripts in `tests/known-issues` show the rest: `an_only_voters_old_disk_revives_the_server_that_adopt_replaced` and `nodes_from_before_a_failover_follow_the_deposed_primary`.

**Cost.** An only voter starts a second later. So does any voter of a leaderless map if a server is unreachable. The holder sends each voter four small messages a second.
