# A search is mostly cache misses

**Decisions:** one cache entry holds a query's results for all its segments. Sorted docs are cached with their keys, and a popular page with its `_source`.
Facets share one copy of a block's records. A leaf's whole answer is not kept.

**The goal was to halve the engine's cost, and to take a third off with the caches off. Both were missed: the gain is about 8% and 7%.**

## How it was measured

The example `larkspur`, at 50 million rows in 14 parts, with 60 writes per 100 searches, built without LTO. A figure is a thread's CPU time from the body's text to the response's.
The machine was an AMD EPYC with a load of 50 to 330 on 32 cores, so its last-level cache was of little use. **None of this has been measured on an idle machine, or with `slice`.**

`larkspur DIR --rows 50000002 --shards 2 --writes 60 --cache-mib 2048 --turns OWN_PIPE NEXT_PIPE`

With `--turns`, several builds share one core and take turns of 100 searches. Parsing, which did not change, then agrees within 1 to 4%, so **a gain of under 2% may be chance**.
Without it, two cores differed by a quarter, and our first comparison showed a gain of 19% that was really 8. The digests of the responses were always equal.

## Where the time went

| % of a search | warm, 400 µs | caches off, 1,370 µs |
|---|---|---|
| aggregating | 33 | 54 |
| testing postings against the view | 14 | 18 |
| the rest of matching | 17 | 10 |
| ranking | 17 | 8 |
| `_source` | 6 | 3 |
| parsing, reducing and printing | 13 | 7 |

After 130,000 searches, 46% repeated an earlier body. Those took 40% of the time, so a repeated search was hardly cheaper than a new one.

**The roofline.** A small C program on the same machine waited 265 ns for a dependent load. It read scattered lines at 4 to 6 ns each, however they were prefetched, and neighbouring ones at 24 GB/s.
Without caches, the mean search reads about 20,000 lines of scattered records, 30,000 of the views' bitmaps, and 400 KB of neighbouring records. Those counts are estimates, and come to about 250 µs.
We are at four to five times that. A warm search is at about six times [its 60 µs](search-overheads.md#where-the-time-goes).

The median search has few matches, and still takes 200 to 300 µs. Run twice in a row with the caches off, a search for two words took 147 µs the second time, where it took 381 in another run.
Merging the ten small parts into two changed nothing. We conclude that it mostly waits for cold code and cold data, once for each stage and not once for each part. The machine has no counters that could prove it.

## What each change gains by itself

Each row is against the row before, in one run. Warm is 12,000 searches after 20,000.

| change | warm: mean; median | caches off | |
|---|---|---|---|
| testing a rare term's docs with no branch for each page of the bitmap (`25a24a91`) | −3.6%; −6.5% | −3.3%; −7.5% | kept |
| prefetching postings, and telling a run by its skip table (`4bc07c13`) | +0.5%; +0.4% | +1.0%; −0.2% | removed |
| counting the rows of small parts together, and picking a top in one pass (`ff3cf166`) | −1.5%; −1.1% | −1.5%; −0.7% | kept |
| one entry for a query's matches in all segments (`a81de1ee`) | −4.1%; −4.7% | | kept |
| ranking small parts by scores alone, and reading lengths in batches (`ceeaab07`) | +0.7%; +0.3% | −1.5%; −1.8% | removed |
| prefetching a page's rows in all parts at once (`bd23b28e`) | −0.6%; −1.4% | +1.8%; +1.6% | kept: the cache of `_source` needs a whole page at once |
| one copy of a block's records for all facets (`1bb8f295`) | −2.6%; −0.3% | −5.4%; −1.0% | kept; the p99 fell by 10 and 13% |
| sorted docs with their keys, in every segment (`4218e6c4`) | −0.4%; −1.8% | | kept; −1.3%; −1.2% after 100,000 searches |
| the `_source` of a query's last page (`d20ca69c`) | −0.4%; −2.0% | | kept; −1.1%; −3.7% after 100,000 |

| all that was kept: mean; median; p99, µs | `a93bb0d6` | after |
|---|---|---|
| after 100,000 searches, with a new seed | 455; 313; 2,787 | 420; 273; 2,669 |
| as one leaf of 14, after as many | 409; 277; 2,670 | 377; 241; 2,502 |
| caches off, three new seeds, the mean only | 1,405; 1,594; 1,264 | 1,331; 1,475; 1,166 |

Repeated searches gained 4 to 19% by kind, and new ones 1 to 10%. **The price is 30% more cache:** 442 MB in place of 341 after 130,000 searches. We did not measure a cache that is full.

## Tried and not adopted

These are settings or changes of a line, and none was committed.

| | mean; median | why not |
|---|---|---|
| profile-guided optimisation of our own crates, trained on 2 million rows and another seed | **−10%; −13%** | A profile names symbols by hashes that change with any dependency, so it cannot be checked in. It needs a build in two stages. Parsing gained 26%. |
| non-temporal prefetches, to keep code in the cache | −2 to −4% | They were tried only on AMD. A processor that keeps such lines out of its second-level cache would lose our long bursts of them. |
| huge pages for the heap | −3%; −3% | [They keep memory.](bugs/huge-pages-kept-memory.md) |
| all of a shard's small parts merged into one | +1.5%; 0% | no gain |
| hashing in place of a direct table of over 256 KB | not timed apart | Page faults grew from 0.8 to 2% of the profile. |

## Why a leaf's whole answer is not kept

The idea was that a popular search would cost only what has changed. But no search is popular beside the writes. The pool's most popular search comes once in 230, which is 140 writes,
and by our estimate the median repeat comes after some 2,700. Testing that many changes against a query costs as much as finding its few matches again. The scores need new frequencies in any case.
With repeats at 40% of the time, we put the gain at 10 to 20%, of which the three caches above have now taken a part. It was not built, so this is an estimate.

Counting hidden docs for each term, by analysing each one's text again, would save about 7% warm and 13% with the caches off. It was not built either.

## Requests of other kinds

`bench/run varied --seed 7 --rows 3000000`, with both builds at the same time, once. Products had text keys. OpenSearch was not run again.

| µs per search | before | after | how |
|---|---|---|---|
| `wildcard` | 2,033 | 749 | A pattern with a leading `*` finds its longest literal by one substring search of the dictionary. |
| `percentiles` | 5,707 | 2,158 | A sample shows where most numbers lie, and those are counted in an array in place of a hash table. |
| `percentiles_by_month` | 28,370 | 11,376 | the same |
| `random_order` | 13,221 | 7,680 | Keys are read in batches, and hashed as slices. With integer keys it hardly changed. |
| `as_you_type` | 1,633 | 1,436 | the same reading, for ties |

Over all 105 kinds with another seed, the geometric mean was **1.5% worse**. That build also had TLS between members and a trace of every search, and its cheapest kinds cost up to a third more.
In a longer run of three of those it was 2 to 22%, and the request thread's share had grown. The cheap kinds are the ones closest to OpenSearch, and the engine is only about a quarter of their cost: two fifths are in the kernel.

## Wrong guesses

- *That each part has a fixed cost worth removing.* Two changes were written for it before we merged the parts to see.
- *That counting visible postings wasted instructions.* For a rare term it did. For a common one it runs at the speed of memory.

## Can the tests fail?

Six mistakes were planted by hand: too few sorted docs taken as enough, the score left out of their key, a `_source` from another part or of other columns,
an overlapped substring, and a percentile's row that was added in place of removed. The new tests caught each.

## What to try next

1. Profile-guided optimisation for the packages. It is the only change that also helps the half of a node that is outside the engine.
2. Storing the heaviest terms' counts with a segment. Aggregating is still over half of a search without caches.
