# A restored dump indexed a table that nobody had asked for

Harm: leak
State: fixed
Found by: an independent tester of the connector (a model)

A dump had a dropped table's row as a bare OID. On the new server that was another table, which was indexed.

**Cause.** The row outlived its table until the next call of an index function, and any relation with its OID was accepted.

**Fix.** The connector removes such rows at once. A row from another server or OID counts only if its table has the connector's triggers.

**Test.** `upgrade::connector_schema::an_old_dump_exposes_no_column_and_no_table_that_was_not_indexed`.

**Cost.** Each probe and token looks up a trigger for each index.
