# One top-k for every sort

**Decision:** every sort key is a column of order-preserving integers, and one threshold filters both docs and zones. It replaces
the ranks, the tie-break heap and the two paths for keywords that [matching and hits](matching-and-hits.md) describes.

## The problem

Sorting had a fast path for each request that we had measured, and otherwise wrote a label for every doc that tied on the first key.
A second sort key, an array, or `search_after` on a keyword made a search 100 times slower than its neighbour.

## The design

- **Integer keys for each part.** A number is its own key, a keyword is its ordinal, and a text primary key is abbreviated after the
  prefix that the segment's keys share. The few keys that stand for several values are marked as inexact, and only their ties are compared by value.
- **A column at a time.** Filtering by the threshold and selecting the k best both read a later column only for the docs that tie on the earlier ones.
- **Zones are treated as docs.** A zone's lower bounds stand in for a doc's keys, so the same two functions prune zones and rank them, by any number of
  columns. Keywords and text keys got zone maps for this, at 0.1 bytes per version.
- **The threshold becomes a filter** when the zone maps leave most zones, as on a page from the middle of an order. The field's postings, bands or sketch answer it.
- **Late materialisation.** A score that is not the first key is computed only for ties and hits. Hits before `from` get no `_source` when one node has all the shards.

## Figures

`crates/engine/search/examples/larkspur --rows 3000000 --no-cache --heavy 7 --requests crates/engine/search/examples/larkspur/sorts.tsv`, on a shared and busy machine.
The same binary varied by up to 1.5 times, so only large changes mean anything. The digests of all responses were equal.

| median ms, all 3 M rows | before | zone maps alone | with the filter, and a keyword's first terms |
|---|---|---|---|
| by price | 0.65 | 0.16 | 0.14 |
| by condition | 1.1 | 0.42 | 0.28 |
| by condition, then price | 118 | 0.57 | 0.46 |
| by tags | 176 | 0.61 | 0.13 |
| by tags with NULLs first, then price | 243 | 1.4 | 1.2 |
| by stock, then brand, then price | 62 | 9.8 | 1.3 |
| by brand, the first page | 0.43 | 0.44 | 0.50 |
| by brand, a page near the start | 54 | 0.73 | 0.50 |
| by brand, a page from the middle | 53 | 11 | 0.07 |
| by price, a page from the middle | 14 | 2.6 | 1.2 |
| by condition, a page from the middle | 161 | 4.7 | 3.2 |
| by price, `from` 5,000 | 17 | 7.1 | 5.0 |

On a node, in ms of CPU with caches off (`bench/run cliffs`, one run, before the filter was added): the first page by brand took 1.04 and the second 1.30, where they
had taken 1.21 and 66. By price took 0.71, by condition and price 0.96, and by tags 0.67, where they had taken 0.90, 117 and 157.

The Larkspur mix is unchanged. The example ran 40,000 searches at 10 M rows, with the commits before and after the rewrite on one core at the same time, three times over.
In user CPU, the new one took 0.6% to 1.0% more with caches and facets, and 0.5% to 0.7% less with neither.

## Two ways to use a keyword's postings

Both were built, and both stay, because each wins somewhere. One reads the postings of the first terms in the sort order until it has k hits.
The other samples some zones to get a threshold, and makes that a filter. These are mean ms in one process, with the variants run side by side:

| | first terms | filter | both |
|---|---|---|---|
| `shop/next_page_by_brand` of `bench/run varied`, 10 M rows | 0.7 | 3.0 | 0.8 |
| `random/sort`, the same | 2.8 | 1.9 | 1.7 |
| by stock, then brand, then price | 7.9 | 2.1 | 2.4 |
| by condition, a page from the middle | 11.6 | 4.9 | 15.5 |

The last row showed that a common term's postings cost more than the zones do. They are now read only if there are 16 matches for each, which took it to 3.2.

## What we got wrong, and what is left

- We expected the code to shrink. It grew from about 800 lines to about 1,450, with far more comments. There is now one path and no slow twin, but
  inexact keys, zone bounds for several columns and the two uses of postings each take their share.
- We expected zone maps to be enough. They are useless in the middle of an order that is unrelated to the order of the docs, since every zone has values on both sides of the page.
- A page from the middle of a field with five values still costs ten times the first. Many zones that have a later primary key have no such doc with the value.
- Every sort reads the bounds of all its zones, one for each 128 docs. A second level of bounds would save most of that in large segments.

## Can the test fail?

`tests/search/sorting.rs` compares random lists of keys, and pages from anywhere in their order, with the scan. It caught each of eight mistakes that were put in by hand,
among them an inexact key taken as exact, a `missing` text that ties with other absent texts, a zone dropped on an inexact tie, and a filter that is one term short.
