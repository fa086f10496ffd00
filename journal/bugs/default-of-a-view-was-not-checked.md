# A left join's default that did not fit its field was left out

Harm: wrong answer
State: fixed
Found by: an independent tester of views (a model)

**How it showed.** With `coalesce(s.fee, 0.005)` as a `scaled_float` of two decimals, `_source` had the value, but no filter or aggregation counted the row (`default_of_a_left_join_is_left_out_of_a_scaled_float`).

**Cause.** Values are checked against the mapping when their row is written, and a default belongs to no row. The default of an empty subquery had the same gap.

**Fix.** `create_index` checks every default in the place that it would take in a document, and refuses the view with 22023.

**Test.** `postgres::views::limits::a_default_that_its_field_cannot_hold_is_refused`.

**Cost.** None.
