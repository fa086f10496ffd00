# The connector refused a loop over hits, though no name had changed

Harm: other
State: partly fixed
Found by: an independent tester of the connector's fixes (a model)

**How it showed.** A `FOR` loop or a cursor over `snapdex.hits` got 72000 beside an audit table or a view of the same name in another schema, or if its table was called `definitions`.

**Cause.** [The rule for cursors](connectors-cursor-searched-another-schema.md) counted every locked namesake, even the connector's own tables, and cursors that earlier transactions held.

**Fix.** The last two do not count. For a while neither did a namesake without an index, but a cursor that read one then searched another table, so that exception is gone. See [the decision](../connector-search-locks.md).
A loop is refused beside any namesake that its transaction has used, since its body may change the search path. That is now the documented rule.

**Test.** `managed::migrations::a_loop_needs_the_schemas_name_only_beside_a_namesake_that_it_has_used`.

**Cost.** None.
