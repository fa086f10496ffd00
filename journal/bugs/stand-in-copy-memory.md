# `COPY` built gigabytes of rows that nothing counted

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `copy_builds_uncharged_rows`.

**Cause.** Batches were limited by the size of their lines, but defaults can make rows far larger. The limit on a row's work did not apply on the threads that build them, either.

**Fix.** A task stops when it has built 4 MiB, and each row's work is limited as in any other statement.

**Test.** `the_work_for_a_row_of_copy_is_limited` and `a_batch_of_copy_whose_rows_are_large_is_loaded_in_parts`. `what_an_unfinished_copy_holds_is_charged` checks that the rows are charged.

**Cost.** None.
