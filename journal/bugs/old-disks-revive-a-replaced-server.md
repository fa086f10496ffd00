# The disks of all the voters go back, and revive a replaced server

Harm: wrong answer, loss
State: open in part
Found by: an independent tester of the known issues (a model)

**How it showed.** An only voter had a disk from before an `adopt`, or three had disks from before a failover. Searches followed the old server, and it committed, while its successor was up.

**Cause.** No witness named an adopted server, and voters that heard from all their peers asked no witness.

**Fix.** Only in part. The holder announces itself to the voters, each voter asks the servers as it starts, and the leader takes a record with a later holder. A PostgreSQL server that has heard of its replacement never claims again. The bug remains if the successor is silent or slow and the old server has heard nothing. [No rule covers the rest](../what-no-rule-can-notice.md).

**Test.** `postgres::old_node_disks` and `an_only_voter_that_has_forgotten_an_adoption_hears_of_it_from_the_holder`. Two scripts in `tests/known-issues` show the rest: `an_only_voters_old_disk_revives_the_server_that_adopt_replaced` and `nodes_from_before_a_failover_follow_the_deposed_primary`.

**Cost.** An only voter starts a second later. So does any voter of a leaderless map if a server is unreachable. The holder sends each voter four small messages a second.
