# A property test could draw a search that took many minutes

Harm: test fault
State: fixed

**How it showed.** `large_parts_give_the_oracle_s_answer_with_and_without_the_cache` once ran for over six minutes, and was stopped. It normally takes under one. The seed was 16204236987300474939.

**Cause.** It drew a `terms` with a `min_doc_count` of 0, ordered by a metric, below a `date_histogram`, over a table with thousands of values. Every value is then a group in every bucket. The oracle took 12 s, and the engine 64 s for each of six searches. The first of them was checked again, and was right. A node would have ended it at its timeout.

**Fix.** That test gives a `terms` below a histogram a `min_doc_count` of at least 1. The tests of small parts still draw 0 there.

**Test.** The test itself.

**Cost.** That shape is no longer compared on large parts. The engine is still five times slower than the oracle on it, which docs/limits.md now lists.
