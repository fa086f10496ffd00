# Hundreds of `_name`s make `snapdex.hits` many times slower

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: about the same time. Got: many times as long.

**Cause,** as read from the code or the manual. Each hit's `matched_queries` is worked out and printed, and then thrown away.

**Test.** [`names_of_queries_make_hits_many_times_slower`](../../tests/known-issues/sql/names_of_queries_make_hits_many_times_slower.py) has the steps, and is expected to fail.
