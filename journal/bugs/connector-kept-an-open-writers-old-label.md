# Under the connector, an open writer's rows kept a renamed label

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

A transaction inserted a label, another renamed that, the index was rebuilt, and the first committed. Its row had the old label for good.

**Cause.** `pgoutput` prints a value by the catalogues as of the change. Renaming a label locks no table, and a build waited only for writers that had been decoded.

**Fix.** `snapdex.indexes.labels` records the labels that all open writers are known to have used. If they have changed, the build waits for the table's present writers, prepared ones included, and the status says for which. Waiting at every build would stop a transaction that writes and searches just after a `TRUNCATE`. Locking the table would stop the application.

**Test.** `managed::unreported_changes::a_rebuild_waits_for_the_writers_of_a_renamed_label_and_for_no_others`.

**Cost.** After a renaming, the index is stale until the writers that were open have ended. [An addition no longer waits.](connector-waits-for-unrelated-writers.md)
