# A value inside JSON is cut or rounded to fit its field, and `_ignored` does not list it

Harm: wrong answer
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the row is found, or `_ignored` shows it. Got: neither.

**Cause,** as read from the code or the manual. Values are coerced as OpenSearch coerces them.

**Test.** [`a_fraction_inside_json_is_cut_without_a_trace`](../../tests/known-issues/search/a_fraction_inside_json_is_cut_without_a_trace.py) has the steps, and is expected to fail.
