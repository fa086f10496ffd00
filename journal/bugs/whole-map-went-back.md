# Nodes whose disks are all from before a failover follow the deposed primary

Harm: wrong answer, loss
State: open for snapshots, with no safe fix
Found by: an independent tester of the operator's tools (a model)

**How it showed.** Both servers committed, and searches followed the deposed one.

**Cause.** Voters that hear from all their peers ask no witness.

**Fix.** Each voter [asks the servers as it starts](old-disks-revive-a-replaced-server.md), which helps if the successor is up. A voter whose folder is a copy, as its birth time shows, also waits for each silent standby that its map names. That ends when the other voters have a leader, when [half of the voters have their original folders](one-copied-folder-stopped-all-writes.md), or at `snapdex vouch`. So folders that are put back from backups no longer follow the deposed primary.

**What is left.** A snapshot keeps birth times. The nodes and the old primary then have just the disks and messages that they would have after a power cut which the standby did not survive. To wait then would let one dead standby stop all writes until an operator came. A successor that the old map does not name, or has as absent, [is not waited for either](old-disks-revive-a-replaced-server.md).

**Test.** `folders_from_a_backup_wait_for_a_silent_standby` and `an_operator_ends_that_wait_and_a_later_restart_has_none`. The first script passed with the fix, so `nodes_from_before_a_failover_follow_the_deposed_primary` in `tests/known-issues` now uses snapshots, and is expected to fail.

**Cost.** If a standby is dead, a copied folder starts as a voter only beside a map that has a leader or enough original folders, or after `vouch`. A node writes one small file at each start.
