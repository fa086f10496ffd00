# The procedure for restoring PostgreSQL brought back a list of nodes that were gone

Harm: hang
State: fixed
Found by: an independent tester of the operator's tools

**How it showed.** Every node in `snapdex.nodes` was replaced, and the setting was changed to match. A base backup from before that was restored as documented. It never reached a node, so no index could be rebuilt.
The nodes' status advised changing `--join`, which was already right.

**Cause.** A base backup has `postgresql.conf` in it, and the procedure did not say so. A server that has none of its earlier nodes' addresses counts as moved, so the live nodes have a later id, and the restored server rightly takes them for another cluster's.

**Fix.** [The procedure](../../docs/backup.md#restoring-postgresql) now brings the settings up to date before the server starts. The product has not changed, and the status still does not name this cause.

**Test.** None in the project. The tester showed that the server gets its nodes once `snapdex.nodes` names them.

**Cost.** None.
