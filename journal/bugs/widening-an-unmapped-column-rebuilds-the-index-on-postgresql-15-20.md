# With the connector, on PostgreSQL 15.20, widening an unmapped column costs a rebuild

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: no rebuild, and the report's search is answered. Got: the index is stale and is rebuilt, and the report gets 42P01. That release of PostgreSQL writes the option pg_attver to the row of pg_attribute of the altered column and of every later one, so their xmins change.

**Cause,** as read from the code or the manual. That release writes an option to the rows of all later columns in `pg_attribute`, and a column's `xmin` is taken for its version.

**Test.** [`widening_an_unmapped_column_rebuilds_the_index_on_postgresql_15_20`](../../tests/known-issues/connector/widening_an_unmapped_column_rebuilds_the_index_on_postgresql_15_20.py) has the steps, and is expected to fail.
