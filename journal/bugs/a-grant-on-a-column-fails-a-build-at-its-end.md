# An open `GRANT` on a column failed a build at its end

Harm: other
State: fixed
Found by: an independent tester (a model)

**How it showed.** The build did all its work, waited, and failed with XX000, "tuple concurrently updated".

**Cause.** The grant and the column's mark are in one row of `pg_attribute`, and the table's lock does not keep a `GRANT` out.

**Fix.** The extension locks the row, and reads it again if it had to wait. The connector leaves the marks to its next round. Marks are still written after the backfill: a `GRANT` that comes second fails, and would otherwise do so throughout the build.

**Test.** `managed::column_marks::written_once::a_build_waits_for_a_grant_on_a_column`.

**Cost.** A `GRANT` between the end of a first build and its commit still fails, as it does beside any `ALTER COLUMN … SET`.
