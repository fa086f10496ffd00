# A standby never synced a prepared transaction's file

Harm: other
State: fixed
Found by: an independent tester who checked a record of clients' requests (a model)

**How it showed.** After a power cut and a failover, its commit rebuilt every index.

**Cause.** The standby's checkpoint passed the records of a file that was not on disk.

**Fix.** The files are synced before each checkpoint.

**Test.** `a_prepared_transaction_costs_no_rebuild_after_the_standbys_power_cut`.
