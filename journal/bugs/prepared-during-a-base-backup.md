# A transaction that was prepared during a standby's base backup cost every index

Harm: other
State: fixed
Found by: an independent tester who followed up leads (a model)

**How it showed.** Its commit after a failover made every index stale.

**Cause.** Recovery had passed the records of its spool before the worker began to read.

**Fix.** The worker first reads the spools from the redo point on.

**Test.** `a_transaction_that_was_prepared_during_the_backup_costs_no_rebuild`.

**Cost.** Each start of the worker reads the WAL since the last restartpoint.
