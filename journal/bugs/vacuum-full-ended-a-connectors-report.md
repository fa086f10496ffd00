# Under the connector, `VACUUM FULL` ended a report's searches

Harm: other
State: partly fixed
Found by: an independent tester of clients (a model)

**How it showed.** A `REPEATABLE READ` transaction got 72000 after `VACUUM FULL` or `CLUSTER`, which hide no rows from it.

**Cause.** A new file was taken for a rewrite by `ALTER TABLE`, which does hide them.

**Fix.** Such a rewrite also replaces the TOAST table, and those two commands keep it. A table that has no TOAST table is still refused. Comparing its columns would not be safe: `SET ACCESS METHOD`, there and back, hides every row and leaves the same columns as `VACUUM FULL`.

The first rewrite after `ADD COLUMN … DEFAULT` also stays refused, and rebuilds the index if that column is mapped. It clears `atthasmissing`, which gives the column's row a new `xmin`, and that is all that the stored fingerprints have to tell it from `ALTER TYPE … USING`.

**Test.** `managed::migrations::a_report_outlasts_only_the_rewrites_that_hide_no_rows`. `vacuum_full_of_a_table_without_toast_ends_a_report` and `vacuum_full_after_a_column_with_a_default_ends_a_report` in `tests/known-issues` are expected to fail.

**Cost.** None.
