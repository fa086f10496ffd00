# `_id:>5` in a query string matched nothing

Harm: loss
State: fixed
Found by: an independent tester (a model)

**How it showed.** A `DELETE` by `NOT _id:>5` removed every row.

**Cause.** `>5` was read as a key, which no row has.

**Fix.** An unescaped `<` or `>` after `_id:` is refused, as a range of `_id` already was.

**Test.** `a_key_is_not_compared_in_a_query_string` in `crates/common/query/tests/parsing/missing_values.rs`.
