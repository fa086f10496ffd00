# `snapdex verify` could not reach a table in another schema

Harm: broken promise
State: fixed

**How it showed.** In `verify_cannot_reach_other_schemas` neither name of the table worked. If `public` had a table of the same name, the index was compared with that.

**Cause.** The index's name was used as the table's, and so was looked up on the search path.

**Fix.** On PostgreSQL the table is read from `snapdex.indexes`.

**Test.** `verify_finds_the_indexed_table_in_any_schema`.

**Cost.** None.
