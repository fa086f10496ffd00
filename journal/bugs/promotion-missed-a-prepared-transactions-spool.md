# A promotion while the standby's worker was away cost a rebuild at `COMMIT PREPARED`

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** A standby took its last segment from the archive as it was promoted. No commit was lost, but committing a transaction that was prepared in that segment had every index rebuilt.

**Cause.** Only the standby's worker wrote the spools of prepared transactions, and it [had just died](standby-read-a-replaced-segment.md). The relay read the same WAL, and ignored them.

**Fix.** The relay writes and syncs them when it takes over.

**Test.** `a_prepared_transaction_that_the_worker_never_read_costs_no_rebuild`.
