# A key whose filter had no condition read every row

Harm: security
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** For a user with no tenants, opensearch-py makes `{"bool": {"minimum_should_match": 1}}`. A key with that filter was issued, and read every row. So did one with a `range` without bounds, or a `wrapper` of an empty `should`.

**Cause.** The check looked only for JSON that was literally empty, and only when the key was issued.

**Fix.** The parser judges each clause of a key's filter by what it was parsed to. It does so in every search too, so keys that were issued earlier, or before their index, are refused as well. An empty list under `must_not`'s `terms` still passes, since forbidding nothing is what it means.

**Test.** `a_filter_with_a_clause_that_has_no_condition_opens_no_row` in `tests/suite/access/scoped_keys.rs`.

**Cost.** A search with a filtered key parses the filter once more. A key that used `*` or an empty `prefix` on purpose must be issued again with `match_all` or `exists`.

**Afterwards.** A tester of the fix (a model) found that it refused `must_not` of the wildcard `*`, which does hide rows. Negated clauses are no longer judged. [Some patterns still passed](key-with-a-pattern-for-any-value.md).
