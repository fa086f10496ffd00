# Paging by an average of reals skipped or repeated rows

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** A scroll sorted by the `avg` of a `real[]` gave 5 of 20 rows when ascending, and its first page for ever when descending.

**Cause.** Several reals are combined as doubles, but `search_after` rounded its value to a real. Sums, medians and nested sorts had the same fault.

**Fix.** A value that a `mode` has combined is read as a double.

**Test.** `search_after_returns_each_row_once` and `a_scroll_whose_replies_are_lost_returns_each_row_once_or_fails` in `tests/suite/paging.rs`.

**Cost.** None.
