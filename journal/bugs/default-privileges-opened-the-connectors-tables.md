# Default privileges opened the connector's tables

Harm: leak
State: fixed
Found by: an independent tester of the connector (a model)

A role that `ALTER DEFAULT PRIVILEGES` gave new tables added a row to `snapdex.indexes`, and the connector indexed a table that it could not read.

**Cause.** The script revoked only functions, and only from `PUBLIC`.

**Fix.** `snapdex.revoke_excess` takes away all that is not on a short list, at the installation and at each connection, since restoring a dump applies the defaults again. It replaces the secret if that was open. A schema in which another role has put a function, a table or a trigger is refused.

**Test.** `managed::privileges::default_privileges_do_not_open_the_schema_and_an_open_one_is_closed`.

**Cost.** A role that made dumps through such grants now needs `pg_read_all_data`. A row that was added while the table was open cannot be told from a real request.
