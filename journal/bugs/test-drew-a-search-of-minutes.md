# A property test could draw a search that took many minutes

Harm: test fault
State: fixed

**How it showed.** `large_parts_give_the_oracle_s_answer_with_and_without_the_cache` once ran for over six minutes, and was stopped. It normally takes under one. The seed was 16204236987300474939.

**Cause.** It drew a `terms` with a `min_doc_count` of 0, ordered by a metric, below a `date_histogram`, over a table with thousands of values. Every value is then a group in every bucket. The oracle took 12 s, and the engine 64 s for each of six searches. The first of them was checked again, and was right. A node would have ended it at its timeout.

**Fix.** A first fix forbade that shape below a histogram, in that one test. But `terms` and `composite` have buckets too, and other tests draw it on large parts. So each test with random seeds and more than a few rows now has the oracle count the work
of a request that has such a `terms` below any aggregation, and leaves it out if that passes 250,000 rows and groups.

**Test.** `random_requests_are_left_out_by_their_work_and_not_by_their_shape`.

**Cost.** That shape is compared on large parts only if it has few buckets or few values.
