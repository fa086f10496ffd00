# A named or inner `knn` missed the `filter` of its `hybrid`

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A hit that only the `knn` could have found did not list its name. A `knn` inside a `bool` chose its rows first and was filtered afterwards, so it found nothing.

**Cause.** The filter was put into a clause after that had been parsed, and only if the whole clause was a `knn`.

**Fix.** The parser knows the filter while it reads the clauses, and every `knn` with a `k` applies it.

**Test.** `the_filter_of_a_hybrid_reaches_every_knn` in `tests/suite/shop_rules.rs`.
