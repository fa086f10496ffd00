# `snapdex.hits` worked out names and inner hits that it never returns

Harm: other
State: fixed
Found by: an independent tester (a model)

**How it showed.** With 900 `_name`s it was 9 to 20 times slower.

**Cause.** Only the members at the top of the body were dropped.

**Fix.** A page tells the parser to drop them.

**Test.** `a_page_has_no_names_of_queries` in `crates/common/query/src/hit_pages.rs`.
