# A new `CHECK` constraint refused running reports on a partitioned table

Harm: needless refusal
State: fixed
Found by: an independent tester of the fixes to DDL (a model)

**How it showed.** After `VALIDATE CONSTRAINT`, each statement of an older snapshot that both read and searched the table failed with 42P01. No release had this.

**Cause.** [A fix](statement-and-search-had-other-partitions.md) took every partition with a `CHECK` for one that the planner might have left out.

**Fix.** The report is [planned without that constraint](report-relied-on-a-later-not-null.md), and is answered.

**Test.** `a_report_is_planned_without_a_check_that_its_snapshot_lacks`.

**Cost.** None.
