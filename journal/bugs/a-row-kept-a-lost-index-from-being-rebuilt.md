# One row that was written while an index was stale made every rebuild fail

Harm: hang
State: fixed

**How it showed.** An index was lost with its nodes' folders, and marked as stale. A client then committed a row of 5 MB, which the index would have refused before. Every automatic rebuild failed on that row, so searches were refused until an operator deleted it. On PostgreSQL, a `NaN` or an infinite time would do the same.

**Cause.** Rows were checked only as they were sent to a generation, and a stale index has none.

**Fix.** Rows are checked against the definition of a lost index too. The stand-in does so at the commit (`expect_rebuildable`). On PostgreSQL the relay gives backends a capture target with no generation, for which they check each row and send nothing.

**Test.** `a_row_that_is_too_large_for_a_lost_index_is_still_refused`, on both databases.

**Cost.** While an index is lost, its table's new rows are read once more. On the stand-in the error then comes at `COMMIT`, and not at the statement.
