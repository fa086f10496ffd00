# A connector that waited on the old primary missed the promotion

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** The primary had lost its synchronous standby, and the connector was restarted. The standby was promoted, and refused writes without end.

**Cause.** A promotion was heeded in three places, and the connector's first commit was not one of them.

**Fix.** [One watcher](../connector-host-watcher.md) lasts as long as the process. All the work on a primary is one future, which is dropped when a later primary is seen.

**Test.** `a_listed_successor_takes_writes`, at each wait of `managed::failovers`.

**Cost.** None.
