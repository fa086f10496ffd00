# A retired column's names count against its successor

Harm: other
State: fixed
Found by: an independent tester of the last fixes (a model)

**How it showed.** A mapped `note` was renamed, and a new `note` took its place. A later dump restored a stale index if the retired column had been renamed again, or at a second restore if the table had lost one column and gained another.

**Cause.** A renaming is now kept until its column is dropped. Once it cannot be matched to that column, it is taken for one of the mapped column's own. That rule stays, because without it a restore [showed a column that was never mapped](restored-table-showed-another-column.md).

**Fix.** Columns are found by their [marks](../column-marks.md), so a table's renamings are no longer recorded.

**Test.** `after_a_retired_column` in `managed::column_marks`.
