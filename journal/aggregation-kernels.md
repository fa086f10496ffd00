# Making the aggregation engine cheaper for each row

**Decision:** keep [the one engine](one-aggregation-engine.md) and its blocks of docs. Make each step on a block a few vector instructions
for sixteen rows, and use what a segment already knows (zone maps, the dictionary, postings) to skip rows. On the 29 kinds of
[`varied`](varied.md) that aggregate, this halves the CPU. It does little for sparse matches, which wait for memory.

## The problem

The aggregating kinds cost about 10 ns for each matching row, and were only 2 to 8 times cheaper than in OpenSearch. Profiles showed no
single cause. Every column was read with gather instructions, even for neighbouring docs. Every selection made a list of positions and then
gathered by it. Sorted dates were read and rounded one by one. A `composite` grouped nearly all rows before it dropped any, and with two
arrays it took one row at a time, at 500 ns each.

## What was done

| mechanism | where | what it saves |
|---|---|---|
| Docs that lie close together are unpacked by permutations of 128 bytes. | `column/gather.rs` | the gather instruction, which costs about 0.3 ns a value even from the nearest cache |
| Selections are bitmaps, applied by compress instructions. Small tables are looked up by permutations. | `segment/vector.rs` | two or three more gathers in each step |
| A lane that is at most a sixth of its record also has a packed copy. | `write/sink.rs` | reading 12 bytes for a field of 6 bits |
| Zone maps give the step of clustered dates, and the result is passed on as runs. | `dates.rs` | reading the dates at all |
| Zone maps, and then a table of 32-bit floors, rule rows out of a `min` or `max`. | `extremes.rs` | reading the column; a branch for each row |
| Counts go to an array by key, for numbers as well as keywords. | `dense.rs` | finding each row's group |
| When most of a part matches, the other docs are counted and subtracted from the dictionary's counts. | `terms.rs` | more than half of a facet over nearly all rows |
| A round that enters a few rare keywords reads their postings. | `within.rs` | the second pass over the column |
| A top with very many groups leaves its metrics to that round. | `top.rs` | a cache miss for each row and metric |
| A page drops rows by the bounds of its window before it groups them, and closes the window early. | `window.rs` | most of a `composite` |

Three of these apply only to a state that will not be cached, which `Purpose::Reply` marks: closing a window early, deferring metrics, and
ignoring ties with an extreme. A cached state needs all three for its corrections.

The kernels are written for AVX-512. Without it, plain loops run in their place, and those that the compiler can vectorise use AVX2.
Their speed was not measured.

Rows that nobody can see are in the zone maps and in the dictionary. They can make a zone be read, or tip a part from subtracting to
counting. Neither costs more than the plain way, and no table is laid out by them.

## Figures

These are µs of one thread's CPU per search, from the request's text to the response's, in a program that calls the `search` crate on the
10 M rows of `varied`. It has five parts for each shard and no writes. The seed, 463859926, was not used for tuning. Each kind has 24 requests,
or 72 if it is `random`, and the figure is the least mean of two runs. The machine was very busy, so both binaries ran at once on one core. The
responses were the same. "After" also has the faster matching of the same day, which matters only to the cheapest kinds.

| kind | before | after | ratio |
|---|---|---|---|
| `shop/searchkit_listing` | 957 | 890 | 1.1 |
| `shop/searchkick_facets` | 426 | 382 | 1.1 |
| `shop/magento_category` | 1,740 | 1,548 | 1.1 |
| `shop/magento_search` | 5,070 | 4,341 | 1.2 |
| `shop/shopware_listing` | 4,549 | 3,955 | 1.2 |
| `shop/facets_with_empty_values` | 5,192 | 3,944 | 1.3 |
| `dashboard/discover` | 2,956 | 1,001 | 3.0 |
| `dashboard/series_by_service` | 12,345 | 4,477 | 2.8 |
| `dashboard/stacked_statuses` | 6,199 | 1,291 | 4.8 |
| `dashboard/top_paths_by_bytes` | 15,692 | 4,957 | 3.2 |
| `dashboard/single_figure` | 518 | 273 | 1.9 |
| `dashboard/unique_users` | 2,959 | 1,293 | 2.3 |
| `dashboard/unique_hosts_over_time` | 9,350 | 2,190 | 4.3 |
| `dashboard/error_rates` | 6,374 | 2,445 | 2.6 |
| `dashboard/heatmap` | 5,270 | 1,514 | 3.5 |
| `workload/hourly_histogram` | 4,669 | 738 | 6.3 |
| `workload/composite_terms` | 1,104 | 287 | 3.8 |
| `workload/ranges_with_metrics` | 17,664 | 5,747 | 3.1 |
| `report/revenue_by_month` | 5,932 | 4,372 | 1.4 |
| `report/best_customers` | 10,125 | 8,904 | 1.1 |
| `report/best_selling_items` | 14,438 | 5,421 | 2.7 |
| `report/due_dates` | 5,034 | 3,500 | 1.4 |
| `report/totals_by_distance` | 3,773 | 3,130 | 1.2 |
| `report/export_of_groups` | 6,340 | 2,417 | 2.6 |
| `text/with_facets` | 3,497 | 1,938 | 1.8 |
| `random/metrics` | 2,134 | 1,341 | 1.6 |
| `random/buckets` | 6,419 | 3,644 | 1.8 |
| `random/nested_buckets` | 11,194 | 6,117 | 1.8 |
| `random/composite` | 19,373 | 4,908 | 3.9 |

The geometric mean is **2.1**. On the seeds used for tuning it was 1.8 to 2, before the last of the changes. These are not ratios to OpenSearch:
[benchmark-runs.md](benchmark-runs.md#varied-requests) has those.

The Larkspur mix did not change by more than 2% either way, with the cache or without (the example `larkspur`, 10 M rows, measured in the
same way). The packed copies take 1.7 bytes for each of its rows.

## What lost

None of these was committed, since each was a few lines.

| tried | result |
|---|---|
| No records at all: every lane alone | 8% cheaper over the 29 kinds, and up to 37%. But records [halve a Larkspur search](segment-format.md#which-columns-lie-together) on a large shard, and the copies gain about as much. |
| Blocks of 1,024, 2,048 and 4,096 rows | 2,308, 2,228 and 2,128 µs. The last was kept. |
| Counting keywords only by global ordinals, which would have been less code | A quarter of the time of a large facet went into translating and looking up each row. |
| Four partial sums of 64 bits for each bucket | Twice as fast in a microbenchmark, but between 2% slower and 13% faster in searches. |
| Prefetching the sums, counts and keys of large tables | No gain. |
| Scalar loads for scattered docs, with no prefetching or with it 24 or 64 docs ahead | 4% to 9% slower than prefetching all and then gathering. |

## Wrong guesses

- *That a vector pass over a block is free.* It costs about 0.05 ns a row on a shared core, and a nested histogram made over twenty of them.
- *That the compiler would vectorise what it was given.* The first version was slower than the old code. A closure inside a function with
  `target_feature` is not inlined into `Iterator::fold`, so it became a call for each row. Such loops are now plain `for` loops.
- *That an increment is always cheap.* It costs 0.3 ns if the buckets are spread out, and 1.3 ns if two rows in three have the same one, because
  it then waits for the one before. So common buckets are counted by vector passes.
- *That the code would shrink.* The import cycles are gone, and so are the separate run detector and the special kernel for ranges. But
  `aggregation/` grew from about 4,900 lines to 5,950.

## What is left

- A shop's facets read four or five cache lines for each match, and gained only 10% to 30%. Only fewer lines would help, such as keeping
  the ends of an array in the record.
- Groups of sparse ids with a metric that ranks them are still in one large hash table, at 15 to 20 ns a row. They should be partitioned.
- Dates that are in no order are rounded one at a time, at about 1 ns each.
- There are no sums for zones, so a `sum` of a whole segment reads all of it.

## Can the tests fail?

Fifteen mistakes were planted by hand in the new paths, and run against the property tests of `tests/search/aggregation.rs`. Fourteen were caught.
The other, ignoring ties with an extreme in a cached state, got a test that catches it.
