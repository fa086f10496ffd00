# A key whose pattern fitted any value read every tenant's rows

Harm: security
State: fixed
Found by: an independent tester of the fix for filters with no condition (a model)

**How it showed.** A program made a filter from a tenant's name, which was empty. A `wildcard` was refused, but the `regexp` `.*`, the query string `path:*` and a `range` above the empty text opened every row.
Two valid filters were refused: the wildcard `*` beside another clause, and `must_not` with a `minimum_should_match` of 0.

**Cause.** The check had a case for each kind of clause, and looked at no clause's neighbours.

**Fix.** The parsed filter is evaluated twice in three-valued logic, with the tests that any value passes as true, and then as unknown. It is refused if only the first comes out true.
A pattern or a range is such a test if it takes sample texts of every character from `!` to `z`. A proof on the automaton would have missed a range up to U+FFFF, which is how people write a prefix.

**Test.** `access::scoped_keys::a_filter_with_a_clause_that_has_no_condition_opens_no_row`.

**Cost.** `*` beside a real condition is accepted again, and nothing can tell there whether it came from an empty name. An empty `prefix` or `range` is still refused anywhere.
