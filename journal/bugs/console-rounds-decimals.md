# The console rounds long decimals

Harm: wrong answer
State: open
Found by: an independent tester of the operator's tools (a model)

**How it showed.** 1.123456789012345678 was shown rounded. The console also cannot search an index of text that has no `_source`.

**Cause.** `api.js` keeps only the digits of integers, and `search.js` always asks for highlights.

**Fix.** None yet.

**Test.** `the_console_rounds_a_decimal` in `tests/known-issues` is expected to fail.
