# With the connector, a clock that was once ahead keeps a table's searches in SQL refused for as long

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: they are answered. Got: each gets 72000 and is told to begin again, while health is green. `snapdex.cached.changed_before` is now in the future, and nothing lowers it.

**Cause,** as read from the code or the manual. `snapdex.cached.changed_before` is then in the future, and nothing lowers it.

**Test.** [`a_clock_that_was_once_ahead_keeps_searches_in_sql_refused`](../../tests/known-issues/connector/a_clock_that_was_once_ahead_keeps_searches_in_sql_refused.py) has the steps, and is expected to fail.
