# The connector's cleanup overtook an imported snapshot

Harm: refusal
State: fixed
Found by: an independent tester of the connector (a model)

Once its exporter had ended, a transaction with `SET TRANSACTION SNAPSHOT` got 72000.

**Cause.** A backend that had no snapshot at the last poll was taken to need nothing from before that poll.

**Fix.** The connector goes by each backend's `xmin` alone.

**Test.** `managed::snapshots::an_imported_snapshot_outlives_its_exporter`.

**Cost.** A long writer delays cleanup, as it does `VACUUM`.
