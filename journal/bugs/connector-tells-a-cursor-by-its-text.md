# The connector tells a cursor's fetch by its text

Harm: wrong answer
State: open
Found by: an independent tester of the last fixes (a model)

**How it showed.** A cursor that searches through a view, fetched under another search path by `cursor_to_xml`, `FETCH"c"` or `FETCH/* */ c`, searched another schema's table. And a loop over tenants got 72000 beside a `WITH HOLD` cursor that never searches, or if a line of its statement began with `FETCH FIRST`.

**Cause.** `has_searching_cursor` looks for the word at a line's start, followed by a space, and counts every holdable cursor of the transaction. The needless refusals came with that rule, which stays because it ends a wrong answer for plain fetches.

**Fix.** None has been tried. A better pattern would mend the spellings, but not `cursor_to_xml`. Giving the search the schema's name avoids both.

**Test.** `a_fetch_that_is_spelt_otherwise_searches_another_schema` and `a_cursor_over_tenants_stops_searches_that_it_does_not_run` in `tests/known-issues` are expected to fail.
