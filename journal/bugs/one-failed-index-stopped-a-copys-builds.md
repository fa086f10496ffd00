# One index that could not be built left a template's copy without the rest

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** `CREATE DATABASE` returned, and a healthy table's search failed as stale.

**Cause.** The copy's worker ended at its first error.

**Fix.** It aborts that transaction, logs the error and goes on.

**Test.** `postgres::definitions::a_copy_has_its_other_indexes_although_one_cannot_be_built`.

**Cost.** None.
