# Counting in slots

*This has been replaced by [one engine for all aggregations](one-aggregation-engine.md). Glossaries remain, as `GlobalOrdinals`.*

**Decision:** a keyword gets one number in all of an index's parts, from a *glossary* that a node fills as terms turn up.
Facets are counted in arrays by that number, all in one pass. Aggregations inside each other are counted as one *cube*.

## The problem

`crates/engine/search/examples/larkspur` replays the mix over 10 M rows as a replica has them under writes: segments of 6.4, 1.6, 1.6 and
0.4 M versions, four small ones and a growing tail. A search took 1,048 µs there, and 408 without its facets. In the profile were a pass over the
matches for each facet, two cache lines a match, and turning ordinals into text so that parts could be added up. The finance report took three
rounds, each of which shared ten million rows out among buckets through a hash table.

The machine was shared and very busy throughout (a load of 60 to 200 on 32 cores), and one binary's wall time moved by half from run to run. Small
differences were therefore measured with the contenders **on one core at once**, by their CPU time, which repeats within about 3%. The example prints
a digest of all its responses, and no step changed it.

## One number for a term

| | for | against |
|---|---|---|
| each part's top, then look up the contenders (what we had, until `e847229`) | nothing is kept | reads texts in every part, and all of them when counts are small |
| ordinals of the whole shard, rebuilt when its segments change | ordered, so ties are cheap | the tail changes with every write, and a share has many shards |
| **a glossary, filled as ordinals turn up** | serves tails and shards alike; no search waits for a rebuild | memory; ties need texts |

Only the first and the last were built. The glossaries took 3.5 MB for one shard, and 24.5 MB for 60 shards in 540 parts.

| | before | after |
|---|---|---|
| facets' part of a search, µs: with less without, asking for no hits | about 545 | about 180 |
| the same with hits, after the steps below, three runs | 640 | 146, 191, 215 |
| top brands of all rows, ms | 38 | 37 |
| top tags of all rows, ms | 227 | 97 |
| top sellers of all rows, ms | 124 | 32 |
| the finance report, ms | 1,251 | 87 |
| `cardinality` of nearly ten million dates, ms | 6,618 | 410 |

The first row's "before" is 675 less the 131 that matching alone cost when "after" was taken. Brands of all rows gained nothing, since one pass over one
field was already all that it took. In `bench/run text`, a facet of 1.3 M values (and one of two) cost 22 ns a match, where it had cost 45 to 55.

## The smaller steps

CPU seconds on three cores, the contenders sharing each. Every figure includes about a second of starting up.

| step | searches | before | after |
|---|---|---|---|
| records of 96 bits, not 64, which brings the price into the line of the other facets | 20,000 of the mix | 8.89, 8.45, 8.89 | 8.27, 7.87, 8.54 |
| AVX-512 in place of AVX2; ranges in 32 bits; noting new slots in a loop of its own | 12,000 of one word | 4.80, 4.62, 4.63 | 4.15, 4.14, 4.12 |
| **failed:** prefetching a block's records before counting it | the same | 4.15, 4.14, 4.12 | 4.15, 4.15, 4.12 |
| **failed:** prefetching the next block, a fifth before each facet | the same | the same | 4.37, 4.14, 4.45 |
| the sort field as distances from a base: 61.1 to 59.9 bytes a version without `_source` | 20,000 of the mix | 7.87, 7.97, 7.73 | 7.98, 8.28, 7.91 |

- [The segment's page](segment-format.md) calls prefetching the obvious attack, and I thought so too. A gather of sixteen seems to keep as many loads in flight as the
  memory will take. It was not tried on an idle machine. The trials were a few lines, and were not committed.
- The last step is a trade: about 2% of a search for the goal of 60 bytes, which it only just meets on this layout. The largest segment takes 56.5.
- `fearless_simd` (in `e847229`) chose AVX2 on this machine, which has AVX-512. Twenty lines of our own replaced it.

## The report

| step | ms | of which printing |
|---|---|---|
| at first | 1,251 | 39 |
| a cube: one pass fills a cell for each category and month, and all rounds read those | 235 | 49 |
| AVX-512 gathers | 179 | 38 |
| runs of the sort field counted whole; each month's key and successor worked out once, not 2,000 times | 133 | 7 |
| a run's end from its postings, since a binary search in the column missed the cache at every probe; a month by one load and one addition | 87 to 93 | 6 |

A quarter of what is left is reading the two columns. With [its counts cached](cached-counts.md) it takes 29 ms, nearly all for making and printing 48,000 buckets.

## What still takes the general way

`missing`; `composite`; sub-aggregations of ranges and of arrays; metrics of doubles inside buckets; terms of integers that span more than four million; a keyword with over
four million values in one segment; and `cardinality` of keywords over several shares.

With 60 shards on 6 shares, all on one core, a search without hits cost 2.2 ms, and 1.0 without its facets. Each of 540 parts costs a few cache misses for each field, whatever is done with them.
