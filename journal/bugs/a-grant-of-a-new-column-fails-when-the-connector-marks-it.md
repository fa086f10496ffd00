# With the connector, a `GRANT` of a column that has just been added can fail with XX000

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: every GRANT succeeds. Got: about one in 300 fails with XX000, "tuple concurrently updated".

**Cause,** as read from the code or the manual. The connector marks the column in the same row of `pg_attribute`, and `GRANT` takes no lock that would wait for it.

**Test.** [`a_grant_of_a_new_column_fails_when_the_connector_marks_it`](../../tests/known-issues/connector/a_grant_of_a_new_column_fails_when_the_connector_marks_it.py) has the steps, and is expected to fail.
