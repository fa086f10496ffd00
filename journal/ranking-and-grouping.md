# Exact percentiles, hits by group, and functions of scores

Shops and dashboards send `percentiles`, `top_hits`, `collapse` and `function_score`. Each had to be exact at the snapshot, in memory that does not grow with the rows.
Only the chosen design of each was built. The others were rejected by argument, and have no figures.

## Percentiles

- A t-digest is an estimate, depends on the order of rows, and cannot subtract a row, which the aggregation cache needs.
- Sending all distinct values to the root takes a thousand rounds for a billion of them.
- Equal bins between the least and the greatest value need a round for those two, and one outlier wastes every bin.
- **Chosen: a radix select with sparse tables.** A leaf counts numbers by prefix, and drops low bits when it has over 2,048 prefixes. Counts can be subtracted, and an outlier costs one entry.
  60,000 squares and `i64::MAX` take two rounds, with replies under 32 KiB.

A t-digest that has merged nothing gives value number `floor(p / 100 * n)`, which is neither of SQL's two definitions. We took that at first, so that small buckets agreed with OpenSearch, and [later changed](orders-of-sql.md) to `percentile_disc`.
A first guess was that it merges nothing up to 40 values. The comparison found a bucket that it had already merged.

## Hits by group

A heap for each bucket would have been a second top-k, with its own sort keys and no pruning. Instead, rows are listed by bucket, and each list goes through the search's own collector, which is suspended between parts.
Scores need the whole index's statistics first, and the round that expands terms already gathers them.

`collapse` could repeat a top-k while it leaves out the groups found, but that takes k passes if the sort follows the group. It makes one pass, and keeps the leaders of about 2k groups.
`inner_hits` are a `top_hits` inside the page's groups, in one more round.

## Functions

OpenSearch fails a search if it scores a row whose value is missing or negative. Which rows are scored depends on the sort and on the layout, so such an error could not be the one answer of a snapshot. These values have a meaning here instead.
No bound on a function is kept, so every match is scored. Zone maps could bound `field_value_factor` and the decays.

Wrong guesses that the comparison with OpenSearch corrected:
- A lone function without a filter ignores `score_mode`.
- A boost scales the inner query and not the functions, yet a boost of 0 makes the whole score 0. So `boosting`, which pushes its factor down as a boost, gave wrong scores around a `function_score`.
- In `top_hits`, a sort that has `_score` among its keys does not show `_score`.

It also found that OpenSearch 3.9 loses rows of `inner_hits` that are sorted by a number: it gave a total of 472 where its own `term` query, like ours, counted 515.
