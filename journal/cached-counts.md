# Cached counts

**Decision:** keep a query's counts together with the docs that they were counted over. The next search finds its matches as always, and counts only
those that differ.

## The problem

Most of what the mix counts, it has counted before: common words and large categories are both the dearest searches and the most repeated. But with
2,000 commits a second no two searches have the same snapshot, so a cache that writes empty, as OpenSearch's does, is always empty.

## What to correct by

The design said: by the versions that began or ended since, so that no match is visited. There were three ways to know those. I built only the last.

| | why not |
|---|---|
| keep the view, and compare bitmaps | writes soon touch every page, so each entry would hold 1.25 MB of its own, and compare all of it |
| keep a place in a log of changes | every change since must be tested against the query: thousands for an entry a few seconds old, whatever it matches. And a writer's own view is in no log |
| **keep the matches, and compare those** | every match is still found |

Finding matches is the cheap part, and the hits need them anyway. What decided it is that the last way has no rule to get wrong. Counts of one set, plus what another
has more, less what it has fewer, are the counts of the other: for an older snapshot, for own writes, and even if two queries' keys collide. The cache never hears of a commit.

## What is kept

*A query now has [two entries](leaf-cost.md#counts-that-outlive-merges), so that merges do not end its counts.*

*Facets and cubes are gone. [Every aggregation now has a state](one-aggregation-engine.md#the-design) that is kept in this way.*

- The matches in large segments, as packed gaps or as a bitmap. Small segments and the tail are soon merged away, so theirs are counted every time: 2% of the matches here.
- For a facet, its largest 150 or so counts and a bound on the rest. If the corrected top is not above the bound, the facet is counted in full. That happened to 82 of
  40,300 facets that were found, on queries with some 750 matches and many ties.
- For a cube, every cell, unless it has a `min` or a `max`, which cannot be taken back.

A query with under 512 matches is not kept. `quick_cache` decides what stays, within 256 MiB. The key leaves out sort, page, boosts and the order of clauses.

## What it gains

The example `larkspur`, 10 M rows, a write before every fourth search, 20,000 searches after 30,000 to warm up. Three runs on a very busy machine. The digests were equal.

| mean µs a search | | | |
|---|---|---|---|
| without the cache | 385 | 411 | 304 |
| with it | 297 | 297 | 224 |
| with no facets at all | 193 | 196 | 158 |

In the quietest run p99 fell from 2,975 µs to 1,168, and the median did not move: the median search has too few matches to be kept. After 130,000 searches the cache held 160 MB.
It then had 81% of the queries that were large enough, and those had 95% of their matches.

| over all rows, median ms | counted | cached |
|---|---|---|
| the finance report | 85 | 29 |
| top brands | 37 | 1.7 |

At 50 M rows in five shards, with the machine's load near 300, a search cost 1,790 µs without the cache, 941 with it, and 616 with no facets: one run each. There the
cache is full. Given 1 GiB it took 675 MB over 115,000 searches, and had 136,000 hits where it had had 122,000. That was not thought worth the memory, until
[more was kept](notes.md).

## What we learnt

- Five faults were planted by hand in the corrections, the bound and the pages, and the property tests caught each. A sixth, which cut a run in two, changes no answer.
- At first the key named every large segment, so each new one emptied the cache. Now a newer segment's matches are just more that were added, and only merging away one of an
  entry's own segments ends it.
- I expected the repeated report to be nearly free. Its counting is, but 48,000 buckets are not.
