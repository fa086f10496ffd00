# After a restore, a map of the abandoned history replaced the live one, and the nodes deleted their indexes

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After the database was restored and the nodes emptied, the running database kept the old map, so every
rebuild and commit timed out (`rebuild_fails_after_the_remedy_for_a_restore`). One node that came back with a folder from before
the restore made every process adopt its map and delete the current index (`node_disk_from_before_a_restore`,
`a_disk_from_before_a_restore_replaces_the_map`).

**Cause.** Every process kept whichever map had the highest generation and version. A restore turns both back. The map's leader
also made its changes to its process's cached copy, and so wrote the old map into the live log.

**Fix.** Each leader of the map begins an epoch with a random number, so one map can tell whether it descends from another. A copy from
a disk or a peer is a hint, which replaces only its own ancestors. The map that the leader confirms with a majority replaces any other, and
only such a map makes a node delete anything. The rule is in [histories.md](../histories-before-epochs.md#the-cluster-and-its-map).

**Test.** `map_histories::a_map_of_an_abandoned_history_replaces_no_other` and
`map_histories::a_disk_from_before_the_whole_cluster_was_restored_catches_up` fail without the fix.
`map_histories::a_disk_from_when_a_node_was_the_only_voter_catches_up` guards against a hole that the new rule would otherwise open.

**Cost.** The map's format and `WatchMap` have changed. Each election of the map's leader adds a version, and each process's request for a
new version costs the leader one ReadIndex. A node that cannot reach the map's leader keeps replicas that were moved or dropped until it can.
