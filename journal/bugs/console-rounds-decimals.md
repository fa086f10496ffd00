# The console rounded long decimals

Harm: wrong answer
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** 1.123456789012345678 was shown rounded. The console also could not search an index of text that has no `_source`, and hid a JSON column that had `"length": 0`.

**Cause.** `api.js` kept only the digits of integers, `search.js` always asked for highlights, and anything with a `length` of 0 counted as empty.

**Fix.** Any number whose digits a double would change is kept as text. Highlights are asked for only if there is a `_source`.

**Test.** `it_shows_and_searches_any_cluster_over_tls` in `tests/suite/console.rs`.
