# `snapdex.hits` of a collapsed `hybrid` lacked groups

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** With no `size` and no `pagination_depth`, it gave 100 sellers of 150.

**Cause.** The depth was the first page's size. The collapsed page was not full, so it passed for the whole answer.

**Fix.** A `hybrid` with no depth is refused if more of its matches are wanted than one page has. With a `min_score`, only the matches that reach it are counted, so the depth is then 10,000.

**Test.** `a_hybrid_is_not_cut_off_at_a_depth_that_nobody_chose` in `crates/common/query/src/hit_pages.rs`.
