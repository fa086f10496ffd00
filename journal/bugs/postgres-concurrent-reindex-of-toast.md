# `REINDEX CONCURRENTLY` made a pin's long values unreadable

Harm: broken promise
State: fixed
Found by: an independent tester of the clients

**How it showed.** After `REINDEX TABLE CONCURRENTLY`, SQL at an open pin failed with XX001, "missing chunk number 0 for toast value", on a row that had been updated since.
So did `VACUUM FULL` of the table, even in another database. A transaction that imported a token while the command was waiting had the same error. Searches stayed right.

**Cause.** The command leaves deleted rows out of the new index, and then waits for the backends that have older snapshots at that moment. A pin has no backend.
The planner was already kept from such indexes, but the command also rebuilds the TOAST index, which is read without the planner.

**Fix.** In the transaction that swaps a new TOAST index in, the extension adds the entries of the recently dead chunks (`pg/toast_index.rs`). Waiting for the pins could have taken hours,
and a refusal at that step would have left an invalid index behind.

The other readers that bypass the planner need no older rows: unique and exclusion checks, `ON CONFLICT`, logical replication and a writer's check of its key look only for live ones.
A build's check of the primary key uses a snapshot from after its lock, which excludes the command. `CLUSTER` already sorts or is refused.

**Test.** The three in `postgres::concurrent_reindex`: each form of the command, another database, and snapshots that are opened while it runs.

**Cost.** In every database of the server, the command reads each TOAST table three times instead of twice, and looks each recently dead chunk up.
