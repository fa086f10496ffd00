# The rows of groups lacked a `nested` query's inner hits

Harm: wrong answer
State: fixed
Found by: an independent tester of searches (a model)

**How it showed.** The rows in a `collapse`'s `inner_hits` showed no matching children, and nor did those of `top_hits`. There was no error.

**Cause.** A group's hits have a request of their own, which knew nothing of the search's `nested` queries.

**Fix.** They take those from the search, and its statistics are gathered for them.

**Test.** `the_rows_of_groups_and_buckets_show_their_matching_children` in `tests/suite/search_answers.rs`.

**Cost.** Such responses are larger.
