# A column in `_source.excludes` still shows in sorts, aggregations and `collapse`

Harm: security
State: open
Found by: a review by a model, from what the manual or the journal admits

**How it showed.** Expected: the value is in no response. Got: each hit has it in `sort`.

**Cause,** as read from the code or the manual. The exclusion covers only `_source`, as in OpenSearch.

**Test.** [`a_sort_shows_a_column_that_source_excludes`](../../tests/known-issues/access/a_sort_shows_a_column_that_source_excludes.py) has the steps, and is expected to fail.
