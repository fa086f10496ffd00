# `top_hits` looked up every id again for each bucket

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** A `_name` on 20,000 `ids` took the best hit of 2,000 brands from 0.1 s to a timeout. So did the keys of a `hybrid` or a `rescore`.

**Cause.** Each bucket compiled its filters anew, and so did each hit's explanation.

**Fix.** The compiler is told which docs a filter will be asked about. If they are fewer than the ids, it reads their keys. Named `terms` and patterns are still compiled for each bucket.

**Test.** `the_hits_of_buckets_do_not_look_up_every_id_again` in `crates/engine/search/tests/search/limits.rs`.
