# A fresh dump of a table that had dropped a column restored a stale index

Harm: needless refusal
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A table had dropped its third column from the end. It was dumped and restored, and its index asked for a body. With the connector that happened to a full dump too, which 0a4003d0 restored by itself.

**Cause.** The [rule for columns' places](restored-table-showed-another-column.md) lets a dropped column fit any name, and the last column be newer than the dump. So the dump fitted just as well with each name moved along by one.

**Attempt.** A dump with exactly the table's columns was trusted, unless it had another name that the mapped column had had. That [showed a column that was never mapped](same-names-showed-a-dropped-column.md), and was undone.
Recording more renamings cannot help, since the names may have moved before the index was created. Nor does another server prove a fresh dump: after a `--schema-only` restore the connector takes its record from its own folder.

**Fix.** Columns are found by their [marks](../column-marks.md). A dump that an earlier release made still goes by the former rule.

**Test.** `managed::column_marks`: `after_a_dropped_column`, and the connector's full dump.
