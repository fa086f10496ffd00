# Restoring one table dropped the connector's index

Harm: loss of a definition
State: fixed
Found by: an independent tester of the other testers' leads (a model)

After `pg_restore --clean` of one table, its searches got 404 under green health.

**Cause.** The restore drops the table, and an index went with its table's OID.

**Fix.** A dropped table's [definition](../connector-definitions.md) is put aside. It comes back when a table of that name appears with the connector's triggers, which only a restore gives it.

**Test.** `managed::definitions::a_table_that_is_restored_over_itself_keeps_its_index`.

**Cost.** One row stays for each table that is dropped without `drop_index`.
