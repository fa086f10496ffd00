# Counting matches without finding them

**Decision:** a request that wants only a page and a total takes the total from the index, and finds its matches only in the zones that
the page comes from. For that, every numeric column that is not clustered has bands (postings by value). They cost 2.8 bytes per
Larkspur row.

## The problem

Totals are exact, so every search built the set of all its matches. OpenSearch stops counting at 10,000. On [`varied`](varied.md), a
wide range of numbers cost us three times what it cost OpenSearch, and the first ten of all rows cost a little more. The profiles had
these causes.

- A range read seven bit slices of every doc, and then the values of the 1/64 of the docs in its two end bins. Each of those was a cache miss.
- Every sort read the bounds of all its zones, which is 31,000 pairs for 4 M rows.
- A query of constant scores with one phrase in it scored every match, up to 170 ms. Its matches tie in millions, and no bound separates ties.
- A lookup in a dense list decoded a whole block of docs from the bitmap, to find one of them.

## What was built

- **Counts from the index** (`matching/count.rs`). A term's count is the length of its list. A range's is a difference of two prefix sums,
  plus the matches in the two bands that cross its ends. The hidden docs are then tested and taken off, so the cost follows their number.
  Above about 1% of a segment, finding the matches is cheaper, and the planner does that. Unions and complements follow by inclusion and exclusion.
- **Matches on demand** (`matching/match_set.rs`). The top-k asks for the matches of some zones. Once that has cost as much as finding them
  all would, it finds them all. So a wrong estimate costs about twice the work at most.
- **The sketch is corrected by bands**, and no longer by the column. It has five slices in place of seven.
- **A second level of zone maps**, one for every 4,096 docs, for keys, keywords and numbers.
- **Sorts read the first bands**, as they already read a keyword's first terms. That serves a later page, or a sort within a range.
- **The top tier is tried first**, without being listed. If words match few of the docs, those are ranked apart, and the rest fall into tiers.
- **A doc's place in a dense list is its rank in the bitmap.** A phrase decodes a stretch of positions at once, and compares sixteen at a time.

## Which index for ranges

| option | bits per doc | why not, or why |
|---|---|---|
| The sketch alone, as at `37df13c` | 7 | It cannot count without a scan, and the end bins cost as much as the scan. |
| The docs sorted by value | 20 to 24 | It counts with two binary searches, but a common value costs as much as a rare one. |
| The values sorted, without their docs | 2 for prices, 37 for doubles | It counts, but cannot list docs, so it helps neither a filter nor a sort. |
| Any of these in memory, built on first use | 0 on disk | The first search stalls, and the heap cannot be paged out. |
| **Bands, with a sketch of 5 slices** | about 19, less for common values | Integers had bands already. One structure counts, filters and sorts. |

Only the first and the last were built. The others were ruled out by this arithmetic. An [earlier entry](bitmaps-and-max-score.md#ranges)
rejected bands because a wide range costs a nanosecond for each match. That is true only if all of its bands are read.

A Larkspur row without `_source` grew from 66.9 to 69.7 bytes, in the search example at 5 M rows. Most of that is the bands of `listed_at`.
Building those segments took 39.2 s of CPU before and 40.4 s after, in one run of each at the same time.

## Figures

The tables and requests of `varied` at 10 M rows, in one process without a node: five parts per shard, 1.2% of the updated tables hidden, caches off,
600 requests of each kind. The figure is the thread's CPU time. Both binaries ran at the same time on a very busy machine, so differences
below 20% mean nothing. The seed, 77, was not used for tuning. The responses of all 42 kinds had the same digests. The second binary also
has other work of the same day, on aggregations and on reading columns.

| mean µs per search | `37df13c` | `7c9f598` |
|---|---|---|
| `workload/number_range` | 1,721 | 83 |
| `workload/match_all` | 231 | 29 |
| `workload/term_or_range` | 2,543 | 452 |
| `workload/sort_by_time` | 671 | 78 |
| `workload/next_page_by_time` | 681 | 58 |
| `workload/sort_by_number` | 252 | 46 |
| `text/phrase` | 3,063 | 1,286 |
| `random/scored_bool` | 4,084 | 1,882 |
| `shop/incomplete_products` | 2,521 | 1,088 |
| `shop/sort_by_array` | 2,744 | 1,426 |
| `shop/sort_by_price` | 2,163 | 1,491 |
| `shop/any_of_1000_sellers` | 13,393 | 9,432 |
| `text/all_words` | 418 | 360 |
| `shop/shopware_search` | 999 | 968 |
| `shop/next_page_by_brand` | 1,395 | **2,631** |

The new seed found the last row. It has a very common brand, whose docs were searched zone by zone although a later page prunes no
zone. With that fixed, the pair is 1,399 and 1,291.

The Larkspur mix without facets or caches took 90.7 µs before and 83.7 after, with both binaries on one core. Its sellers' searches fell from 135 to
103, because smaller segments now have finer bands.

## What we got wrong

- The first version made Larkspur's browsing 75% slower. A category is a short run of a sorted segment, but a band's docs are spread over all
  of it. The zone map is better for a first page, and a sketch must be read only within the run.
- We expected the second pass over a phrase, for its scores, to be half of its cost. With `size: 0` it was hardly cheaper.
- The compiler did not turn a comparison of sixteen positions into one instruction. It made some thirty, so that loop is written by hand.
- We expected cheaper probes to let MaxScore read fewer lists. Of five changes to its constants only one helped, by about 5%.

## What is still slow

- **Words in many small segments.** `shopware_search` spends its time on dictionary lookups, document frequencies and compiling each prefix twice,
  and none of these is more than a quarter.
- **A phrase of two very common words** still reads all their positions, in about 20 ms. An index of common pairs would make it a term query, but
  every merge would have to build that from the positions. We did not try it.
- **1,000 ids** meet most of the bands, so a quarter of the docs have their values read.

## Can the tests fail?

Fourteen mistakes were put in, one at a time. `search/counting.rs`, `search/bounds.rs` and `search/sorting.rs` caught eleven. They missed a
tie between parts among the matches without words, a union that needs two words taken as needing one, and closed coarse zones forgotten when
the threshold becomes a filter. `search/counting.rs` now catches those too.
