# Paging a composite never passed a far date

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** An `after_key` of 9999-12-31 23:59:59.999999 was a number that Python rounded, so one bucket came for ever. Long decimals did the same, in sort values too.

**Cause.** Only the sort values of dates were guarded against clients that read decimals as doubles.

**Fix.** One function prints every sort value and every part of an `after_key`. A value with decimals that a double might round is a string. Integers stay numbers with all their digits, as in OpenSearch, so JavaScript must still read those beyond 2^53 with care.

**Test.** `a_composite_returns_each_bucket_once` and `search_after_returns_each_row_once` in `tests/suite/paging.rs`.

**Cost.** A decimal of more than 15 digits is now a string in `sort` and `after_key`.
