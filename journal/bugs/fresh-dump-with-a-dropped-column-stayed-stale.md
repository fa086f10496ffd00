# A fresh dump of a table that had dropped a column restored a stale index

Harm: needless refusal
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** A table had dropped its third column from the end. It was dumped and restored, and its index asked for a body. With the connector that happened to a full dump too, which 0a4003d0 restored by itself.

**Cause.** The [rule for columns' places](restored-table-showed-another-column.md) lets a dropped column fit any name, and the last column be newer than the dump. So the dump fitted just as well with each name moved along by one.

**Fix.** A dump with exactly the table's columns is trusted, unless it has another name that the mapped column has had.

**Test.** `managed::restores::a_fresh_dump_of_a_table_that_has_dropped_a_column_needs_no_body`.

**Cost.** If names moved along in just that way before the column was mapped, a dump from before then passes for a fresh one, as it already did if a column was replaced under its name.
