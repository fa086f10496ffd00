# An inferred keyword missed texts of over 256 characters

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A `term` missed the row, `must_not` returned it, and the facet lacked its value.

**Cause.** The inferred mapping copied OpenSearch's `ignore_above` of 256.

**Fix.** It has no limit.

**Test.** `an_inferred_keyword_has_texts_of_any_length` in `tests/suite/search_answers.rs`.

**Cost.** An inferred index of long texts has each as a term too. An index that was inferred earlier keeps its limit, which is part of its stored body, until it is rebuilt with `"dynamic": true` or other `properties`.
