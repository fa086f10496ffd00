# `snapdex verify` could not reach a table in another schema

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `verify_cannot_reach_other_schemas` neither name of the table worked. If `public` had a table of the same name, the index was compared with that.

**Cause.** The index's name was used as the table's, and so was looked up on the search path.

**Fix.** On PostgreSQL the table is read from `snapdex.indexes`.

An independent tester of the operator's tools found that `snapdex rebuild` had the same fault, so that no one name served both steps of a restore. It now finds the table in the same way, and still takes a name with a schema.

**Test.** `rebuild_and_verify_find_the_indexed_table_in_any_schema`.

**Cost.** None.
