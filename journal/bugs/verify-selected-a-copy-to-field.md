# `verify` could not read an index with `copy_to`

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** It exited with `column "everything" does not exist`.

**Cause.** It took every property of the mapping for a column.

**Fix.** The mapping's `_meta` lists the fields that have none.

**Test.** `postgres::finding_tables::verify_reads_no_column_for_a_field_that_only_copies_fill`.

**Cost.** None.
