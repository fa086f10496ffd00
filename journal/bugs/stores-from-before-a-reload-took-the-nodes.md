# Two stores from before a reload replaced the live database of a cluster without indexes, and health was green

Harm: lost commit
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** Every folder was moved away, and the cluster was loaded again and took 20 commits. It had no index. Two stores then came back with their earlier folders. The third set its files aside, the rows were gone, and nothing was reported.

**Cause.** A node without indexes followed any majority of the stores that called it, since it had nothing of its own to lose. But the nodes are the witnesses that the third store goes by. It took their new id, and was outvoted.

**Fix.** A new database begins only when every store is empty. So a node without indexes now follows a database that has not claimed it only if every store has that database's id. The two stores elect no leader without the third, so they claim nothing.
And a store that has shared its id with every other store since it started takes no other, except that of a move, even if the nodes do.

**What is not noticed.** If most of the stores and most of the nodes go back, and the remaining store restarts too, the disks are just as they would be had that store's folder been the earlier one. It sets its files aside, as in [a rollback that no node can show](stores-rolled-back-by-snapshots.md).
If every store is given a folder from before the reload, that is a restore.

**Tests.** `a_node_without_indexes_does_not_follow_two_stores_from_before_a_reload` and `a_running_store_does_not_follow_members_from_before_a_reload` in `tests/suite/store_histories.rs`.

**Cost.** If a store of a new database stops before the old nodes have seen it, they stay away until it is back or an index is created. A store that ran on while the others were put back to another cluster's folders on purpose must be restarted.
