# With the connector, a `GRANT` of a column that had just been added could fail

Harm: other
State: fixed
Found by: an independent tester (a model)

**How it showed.** About one in 300 failed with XX000, "tuple concurrently updated".

**Cause.** The connector marked the column in the same row of `pg_attribute`, and `GRANT` takes no lock that would wait for it.

**Fix.** A new column is marked only once its row has stayed as it is for a whole round.

**Test.** `managed::column_marks::written_once::the_connector_marks_a_new_column_only_once_it_has_stayed_as_it_is`.

**Cost.** A new column gets its mark half a second later. A `GRANT` in the few milliseconds of the marking itself still fails.
