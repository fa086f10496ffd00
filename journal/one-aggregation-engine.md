# One aggregation engine

**Decision:** every aggregation is a collector that takes blocks of docs, each with the dense ordinal of its bucket. There is
no fast path and no general path. Every collector's state can be cached, and corrected by the rows that came and went.

It replaces [counting in slots](counting-in-slots.md) and the general walk beside it. Both are last in `af2d952`.
Its steps were [made cheaper later](aggregation-kernels.md), so the figures here are out of date.

## The problem

Slots served the shapes that the benchmark sends. Anything else was grouped by labels in a hash table, with a pass for each
aggregation in each bucket. A `filter` inside 200 buckets was compiled 200 times. The choice between the two was made from a column's
bounds, which include rows that nobody can see, so one rolled-back date made a report 30 times slower. At 2 billion rows the
sellers' ids spanned more than slots allowed, and that one facet took about a fifth of the nodes' CPU.

## What others do

DuckDB looks up a vector of rows in steps, uses an array where the keys' range is small, and partitions by hash when a table
outgrows the cache. ClickHouse groups a dictionary-encoded column by its codes. tantivy has one collector for all the buckets of an
aggregation, and passes each doc's parent bucket down. Elasticsearch can defer sub-aggregations until their buckets are chosen. We use all of
these. What is ours is that no choice looks at a column's statistics, and that rows can be taken out again.

## The design

- **A tree of collectors for each round** (`aggregation/collector.rs`). The gatherer still chooses buckets from the top down, so a
  sub-aggregation is only ever collected in buckets that will be returned.
- **Metrics travel with their groups.** A `terms` with a `sum` takes one round and one pass, where it took two. The finance report
  takes two rounds with 2,000 asks, where it took three with 48,000.
- **A key of 64 bits for every value,** the same in all parts: a global ordinal, a number, or a step. A `GroupTable` numbers the keys
  that turn up. It is an array while those lie close together, and a hash table otherwise.
- **Dates are rounded by cells of time** that are resolved only when rows fall into them, so an outlier is one more cell.
- **Each distinct filter runs once for a part,** planned as a query would be.
- **Memory is bounded.** A page keeps only what can still be on it. A top or a `cardinality` whose groups outgrow the share's budget
  says so, and the gatherer reads them in pages.
- **One cache** (`cache/counts.rs`) keeps each top-level aggregation's state as bytes, keyed by its definition and its asks.

| state | how a removed row is taken out | when that is not enough |
|---|---|---|
| counts, exact sums | subtracted | never |
| `min`, `max` | the extreme is kept with the number of rows that have it | the last of those is gone: collect again, and start a new entry |
| `cardinality` | a count for each value | over half a million values are not kept |
| the top by count | the largest groups and a bound on the rest | the top is no longer above the bound: collect again |

## Figures

CPU time of one thread in the example `larkspur`, the median of three runs, in ms. There are 10 M rows in 4 shards, drawn from a table
of 2 billion, so sellers' ids span 20 million. The machine was shared and busy, and one figure can move by a third between runs.
The responses' digests were equal throughout. "Repeated" is with the cache and with writes in between.

`cargo run --release -p snapdex-search --example larkspur -- DIR --table-rows 2000000000 --shards 4 --heavy 3 --no-cache`

| request | before | after | repeated, before | repeated, after |
|---|---|---|---|---|
| top brands | 41 | 16 | 1.4 | 1.5 |
| the same in a `filter` | 87 | 19 | 74 | 1.6 |
| with `missing` | 104 | 16 | 85 | 1.5 |
| with `min_doc_count: 0` | 200 | 16 | 289 | 1.3 |
| with a `sum` | 103 | 41 | 15 | 2.3 |
| with a `max` | 111 | 44 | 99 | 2.7 |
| ordered by an `avg` | 117 | 45 | 36 | 4.2 |
| with top sellers in each | 422 | 53 | 202 | 1.9 |
| 200 brands, each with a `filter` on a range | 322 | 48 | 300 | 3.0 |
| on a text prefix | 11,694 | 98 | 10,622 | 6.2 |
| top tags, an array | 90 | 100 | 1.9 | 2.4 |
| with a `sum` | 429 | 155 | 326 | 3.1 |
| top sellers | 797 | 169 | 652 | 3.4 |
| `range` | 18 | 9.9 | 0.8 | 0.6 |
| with a `sum` | 307 | 25 | 287 | 0.8 |
| `histogram` | 29 | 33 | 1.5 | 0.9 |
| `date_histogram` by day | 26 | 44 | 2.2 | 3.1 |
| with top brands in each | 788 | 550 | 954 | 16 |
| `composite` of two keywords, with a `sum` | 768 | 30 | 677 | 65 |
| `cardinality` of sellers | 398 | 133 | 334 | 212 |
| of nearly 10 M dates | 244 | 139 | 265 | 162 |
| the finance report | 108 | 117 | 27 | 24 |

"After" is `9a16e3a`, which also has faster matching. Top tags then read their lengths twice, and took 65 ms once that was mended.
The plain `histogram` and the cold finance report gained nothing, and `date_histogram`
over unsorted dates is slower: slots looked a step up in one table made from the column's bounds, which is just what an outlier spoils.

`bench/run cliffs` measures a whole node with the caches off, on 3 M rows. One run on the same busy machine, in ms of CPU per search:

| | |
|---|---|
| a brand facet; in a `filter`; with `missing`; with `min_doc_count: 0` | 6.3; 8.5; 7.1; 6.6 |
| `terms` with a `sum`; with a `max` | 19; 26 |
| `range`; with a `sum` | 4.2; 9.5 |
| 200 buckets with a `filter` on a range; on a prefix | 21; 24 |
| the finance report; after one rolled-back row dated 9999 | 70; 63 |

The five facets of the Larkspur mix were already on the fast path, and gained nothing with the cache off: 460 µs a search before
and 465 after, without hits, with both binaries on one core at once. The first version was 11% slower there, until keywords were
counted by a part's own ordinals (now `terms.rs`).

## Choices, and what lost

| question | tried | result |
|---|---|---|
| the hash table | slots of ordinals that point to keys (`468202d`) | sellers of all rows: 361 ms |
| | slots that also hold a code, so that probing and growing never read the keys (`0ac9be8`) | 493 ms in the same run; with prefetching, 345 against 390. **Almost no gain:** both wait for memory. Kept, since it grows sequentially. |
| | **256 to 1,024 partitions, each added up in the cache** (`05133da`) | 149 ms, against 309 in the same run. Distinct dates: 580 to 152 |
| distinct values in partitions | sets, with no counts (not committed) | 114 ms against 152, but a second mechanism, and one that no top can use |
| small lookup tables | scalar loads in place of AVX-512 gathers (not committed) | the mix: 571 µs against 539 |
| reading a column from end to end | **prefetching 4 KiB ahead** | a `sum` of all rows: 20.5 ms to 7.5. The processor does not prefetch across pages. |
| a top on the wire | a list of groups, each with a label and a list of metrics (`468202d`) | making, decoding and dropping them was about a fifth of a search on 4 shares |
| | **columns, which the gatherer compares in place** | in a profile on 14 shares, the proof is 2% |

## Ordering by a metric

"The 25 customers who spent most" sent every customer to the gatherer, and was five times slower than OpenSearch. Now a share sends its
first groups and the best that it left out. A single share is then done. With several, the named groups get their true figures in a second
round, and the rests bound all others (`merging/best.rs`). If that proves nothing, as when many groups tie, all are still read in pages.

## Wrong guesses

- *That the code would be smaller.* It has about 4,800 lines with its unit tests, where the two paths had 2,600. There is one path, but it does
  well what the general one did slowly, and each collector can save, load and describe itself.
- *That a better hash table would mend sparse ids.* See above: only partitioning did.

## What is left

- A sub-aggregation with buckets under a `terms` takes a second pass, and on several shares the matches are found again for it.
- Groups with metrics, and keywords in very many parent buckets, are not partitioned. Top brands for each of 730 days takes 60 ns a row.
- A `cardinality` on several shares sends all its values, a million in a round.
- `min_doc_count: 0` on a field of numbers reads all visible rows whenever too few groups have matches.
- Counts are not computed when a segment is written. The first search for a heavy term on each node pays in full.

## Can the tests fail?

Sixteen mistakes were planted by hand, in the corrections, the proofs, the tables and the filters. Eleven were caught at once. Five got tests
that now catch them: two ways of taking rows out of a flushed page, two groups with the same hash, a date exactly on a step's boundary in
sorted rows, and a bound taken from only one share's rest.
