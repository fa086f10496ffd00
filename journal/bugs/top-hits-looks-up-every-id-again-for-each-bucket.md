# With a named `ids`, a `hybrid` or a `rescore`, `top_hits` repeats the query's set-up for each bucket

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: the same hits with `matched_queries`, in about the same time. Got: 0.1 s without the name. With it, 4 to 7 s, or 503 after 10 s. Each bucket looks up all the ids again.

**Cause,** as read from the code or the manual. Each bucket has its own collector, which compiles the filters again.

**Test.** [`top_hits_looks_up_every_id_again_for_each_bucket`](../../tests/known-issues/search/top_hits_looks_up_every_id_again_for_each_bucket.py) has the steps, and is expected to fail.
