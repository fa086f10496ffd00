# A restore that ended just after its `DROP EXTENSION` lost every definition

Harm: loss
State: fixed
Found by: an independent tester of the fixes (a model)

**How it showed.** A `--schema-only --clean` restore was interrupted before its `CREATE EXTENSION`, and run again. `snapdex.indexes` was then empty.

**Cause.** While there was no such table, only the first session's memory had the rows.

**Fix.** `DROP EXTENSION` moves them into a security label of the schema `pg_catalog`, in its own transaction. The first DDL command that has the extension again moves them back. A file would not have rolled back or reached the standbys, and a table or a large object would have got into dumps.

**Test.** `postgres::definitions::a_clean_restore_keeps_a_definition_that_its_dump_lacks`.

**Cost.** Each DDL command looks the label up.
