# An inferred mapping makes a bare `numeric` a `double`, so ranges and sums can differ from SQL's

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: one row, as in SQL. Got: none. Only a notice at the build has said so.

**Cause,** as read from the code or the manual. A bare `numeric` has no scale from which to infer a `scaled_float`.

**Test.** [`an_inferred_mapping_rounds_a_bare_numeric`](../../tests/known-issues/search/an_inferred_mapping_rounds_a_bare_numeric.py) has the steps, and is expected to fail.
