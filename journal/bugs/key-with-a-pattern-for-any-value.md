# A key whose pattern fitted any value read every tenant's rows

Harm: security
State: fixed
Found by: an independent tester of the fix for filters with no condition (a model)

**How it showed.** A program made a filter from a tenant's name, which was empty. A `wildcard` was refused, but the `regexp` `.*`, the query string `path:*` and a `range` above the empty text opened every row.
Two valid filters were refused: the wildcard `*` beside another clause, and `must_not` with a `minimum_should_match` of 0.

**Cause.** The check had a case for each kind of clause, and looked at no clause's neighbours.

**Fix.** The parsed filter is refused if it has a test that any value passes, unless that is negated. We first accepted one beside a real condition, and another tester at once opened every tenant with `*` beside `state: live`.
A pattern or a range is such a test if it takes sample texts of every character from `!` to `z`. A proof on the automaton would have missed a range up to U+FFFF, which is how people write a prefix.

**Test.** `access::scoped_keys::a_filter_with_a_clause_that_has_no_condition_opens_no_row`.

**Cost.** Whoever means `*` must write `exists`.
