# The connector refused a loop over hits, though no name had changed

Harm: other
State: partly fixed
Found by: an independent tester of the connector's fixes (a model)

**How it showed.** A `FOR` loop or a cursor over `snapdex.hits` got 72000 beside an audit table or a view of the same name in another schema, or if its table was called `definitions`.

**Cause.** [The rule for cursors](connectors-cursor-searched-another-schema.md) counted every locked namesake, even the connector's own tables, and cursors that earlier transactions held.

**Fix.** Those do not count. Nor does a namesake without an index, if the transaction has used the searched table too.
A loop is still refused beside an indexed namesake, since its body may change the search path. Undoing that would bring back a wrong answer.

**Test.** `managed::migrations::a_loop_over_hits_is_not_refused_for_a_harmless_namesake`. `a_loop_over_tenants_cannot_loop_over_their_hits` in `tests/known-issues` is expected to fail.

**Cost.** A cursor that does read such a namesake, and is fetched under another search path, is no longer refused. PostgreSQL does not show under which path a cursor was opened.
