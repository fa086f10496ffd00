# A new `CHECK` constraint refused running reports on a partitioned table

Harm: needless refusal
State: partly fixed
Found by: an independent tester of the fixes to DDL (a model)

**How it showed.** After `VALIDATE CONSTRAINT`, each statement of an older snapshot that both read and searched the table failed with 42P01. No release had this.

**Cause.** [A fix](statement-and-search-had-other-partitions.md) took every partition with a `CHECK` for one that the planner might have left out.

**Fix.** Only a statement with a condition on the table counts. One whose condition the constraint does not refute is still refused.

**Test.** `a_search_is_refused_if_its_statement_relies_on_a_constraint_that_its_snapshot_lacks`.

**Cost.** None.
