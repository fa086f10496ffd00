# A plain column's value that is no place is left out of its `geo_point`, and `_ignored` does not list it

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the write is refused, or `exists` counts the row as SQL's IS NOT NULL does, or `_ignored` shows it. Got: `exists` misses the row, its hit has no `_ignored`, and a search for `_ignored` is refused.

**Cause,** as read from the code or the manual. Only an index with fields inside JSON has `_ignored`.

**Test.** [`a_plain_columns_value_that_is_no_place_vanishes_without_a_trace`](../../tests/known-issues/search/a_plain_columns_value_that_is_no_place_vanishes_without_a_trace.py) has the steps, and is expected to fail.
