# A schema's owner had its function run as the connector's role

Harm: leak
State: fixed
Found by: an independent tester of the known issues (a model)

A tenant swapped two schemas' names in a loop while it called `create_index`. Within five calls, `CREATE TRIGGER` met the other schema's table, and evaluated its partition key with the connector's rights.

**Cause.** DDL finds a table by name, and no lock keeps a schema from being renamed. We had [thought](owners-code-ran-as-the-connector.md) that SQL could not prevent that.

**Fix.** All DDL takes its name from `snapdex.held_name`. That locks the table, and updates its schema's row of `pg_namespace` with a `REVOKE` that changes nothing. A renaming must wait for that update. It then checks by OID that it holds both.
A schema whose owner has the connector's rights anyway is left alone. Running the DDL as the caller was rejected: an automatic rebuild has no caller, and an administrator's call would be as open.

**Test.** `managed::privileges::a_schema_cannot_be_swapped_under_the_connectors_ddl`, which holds the DDL in an event trigger.

**Cost.** In another role's schema, calls for different tables wait for each other, and a concurrent `ALTER` or `GRANT` of the schema fails with "tuple concurrently updated".
