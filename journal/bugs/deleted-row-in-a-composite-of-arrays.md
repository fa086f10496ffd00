# A deleted row stayed in a `composite` over two arrays, and could make a search take gigabytes

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After one row was deleted, a cached page still listed buckets that only that row had (`composite_of_arrays_counts_a_deleted_row`). A deleted row with two long arrays made one small page take 2 GB (`composite_over_a_deleted_wide_row_takes_gigabytes`).

**Cause.** When a block has a single row, `GroupBy` leaves out that row's combinations beyond the page. So a row that was added to a cached state among others, in full, was subtracted alone, in part. The bound on the work for one row also assumed that the row is visible, and a baseline has rows that are not.

**Fix.** A cached state may be corrected only if what a row contributes does not depend on the rest of its block. `is_correctable` states the rule, an aggregation that breaks it is always collected from the matches, and `GroupBy::assign` asserts that. The other collectors were read against the rule:

- Counts, exact sums, ranges, filters and selected groups add the same for a row in any block.
- Minimums and maximums skip only rows that are strictly worse than the stored extreme, and count the ties.
- A page's key range drops rows in some scans and not in others, but only from groups outside the range, which are never reported. Its total counts them either way.
- A page that has been flushed, and top groups that passed their budget, are never saved. Metrics are deferred only in states that are not cached.
- The groups that the cache leaves out are only bounded, and never reported.

**Test.** `cached_aggregations_follow_single_rows_that_are_unlike_the_rest` warms the caches with random aggregations, and then deletes, updates and rolls back single unusual rows. It compares each answer with the oracle's and with an uncached one. It knows nothing of this bug's shape, and found it in 8 runs of 8 without the fix.

**Cost.** A `composite` over two or more arrays is never cached, so each such search reads all its matches.
