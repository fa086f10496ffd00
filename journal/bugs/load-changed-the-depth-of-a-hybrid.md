# Load changed the hits of a `hybrid` in `snapdex.hits`

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** With no `pagination_depth`, an idle cluster gave 1,911 rows, and a busy one 1,882 or an error that forbids a retry.

**Cause.** A page that the nodes had no room for was made shorter, and the depth defaults to the page's size.

**Fix.** Such a page is never shortened, so the caller gets the refusal for load and may try again. Writing a depth of 10,000 into the body was the other option. It would have let later pages pass for every match, where they are refused now.

**Test.** `a_refusal_never_changes_the_depth_of_a_hybrid` in `crates/common/query/src/hit_pages.rs`.
