# An open `GRANT` on a column fails a build at its end

Harm: other
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the build succeeds, as `CREATE INDEX` does. It may wait for that commit. Got: it does all its work, waits, and then fails with XX000, "tuple concurrently updated". The grant and the column's mark are in one row of `pg_attribute`.

**Cause,** as read from the code or the manual. The grant and the column's mark are in one row of `pg_attribute`, and the table's lock does not keep a `GRANT` out.

**Test.** [`a_grant_on_a_column_fails_a_build_at_its_end`](../../tests/known-issues/ddl/a_grant_on_a_column_fails_a_build_at_its_end.py) has the steps, and is expected to fail.
