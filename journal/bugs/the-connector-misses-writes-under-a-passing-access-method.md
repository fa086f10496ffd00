# The connector misses writes under an access method that is not decoded, if the table is a heap again before it looks

Harm: wrong answer
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: searches count the new rows, or are refused until a rebuild. Got: they count the old rows for good, with green health.

**Cause,** as read from the code or the manual. A table's fingerprint has only its present method.

**Test.** [`the_connector_misses_writes_under_a_passing_access_method`](../../tests/known-issues/connector/the_connector_misses_writes_under_a_passing_access_method.py) has the steps, and is expected to fail.
