# The connector tells a cursor's fetch by its text

Harm: wrong answer
State: fixed
Found by: an independent tester of the last fixes (a model)

**How it showed.** A cursor that searches through a view, fetched under another search path by `cursor_to_xml`, `FETCH"c"` or `FETCH/* */ c`, searched another schema's table. And a loop over tenants got 72000 beside a `WITH HOLD` cursor that never searches, or if a line of its statement began with `FETCH FIRST`.

**Cause.** `has_searching_cursor` looked for the word at a line's start, followed by a space, and counted every holdable cursor of the transaction.

**Fix.** No text is read. Any cursor that the transaction has open counts. See [the decision](../connector-search-locks.md).

**Test.** `managed::migrations::nor_does_one_whose_search_is_in_a_view`.

**Cost.** A loop over tenants must give its search the schema's name.
