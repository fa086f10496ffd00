# The connector took a commit's return for proof that no standby was promoted

Harm: wrong answer
State: fixed
Found by: an independent tester of the connector (a model)

A standby was promoted beside its live primary, and a search without a token waited, as it should. When `synchronous_standby_names` was emptied, it was answered with a row that the new primary had deleted.

**Cause.** PostgreSQL also ends a commit's wait when the setting changes, when the wait is cancelled, or when any other receiver has the awaited name. And the connector only counted standbys, so a new one stood for one that had been promoted.

**Fix.** The connector records each standby by its slot, or its name and address. After its small commit, it reads their flush positions, and each must have passed the commit. Reading the settings again would have missed a cancelled wait.

**Test.** `managed::standbys::a_commit_whose_wait_is_cancelled_does_not_prove_that_no_standby_was_promoted` and `a_new_standby_does_not_stand_for_one_that_has_gone`.

**Cost.** One more round trip for such a search, and each probe of a server with standbys reads `pg_stat_replication`. For a standby without a slot, the role needs `pg_monitor`. Such a standby needs `snapdex.forget_standbys()` if its address changes. One that replaces it under the same name and address still passes for it, since a restart looks just the same.

**Later.** The roll call and that test are gone. A promoted server's [writes are fenced](../connector-timeline-fence.md) instead, which `managed::standbys` tests.
