# Matching on bitmaps, and block-max MaxScore

**Decision:** every clause can test a window of a bitmap, and the segment stores what that needs: a bit-sliced sketch for each
numeric column, and one bitmap for each dense term. Hits by score are found by block-max MaxScore, and queries with only constant
scores by splitting their matches into tiers. It costs 3.3 bytes per Larkspur row.

Ranges, tiers and phrases have since changed: see [counting matches](counting-matches.md).

## The problem

[`bench/run varied`](varied.md) showed that matching was fast only when one rare term led. A range of doubles with NULLs took
25 ms over 4 M rows, where OpenSearch took 3. The profiles had four causes.

- A range read every doc's value, out of records of twelve bytes. One NULL in the column made that a loop over single docs.
- A common term was decoded block by block, and each candidate was then found in its block by binary search.
- A block's bound paired its shortest doc with its highest frequency. In long texts, nearly every block passed.
- A `bool` of constant scores had no bound at all, so every match was scored.

We cannot stop at 10,000 matches as Lucene does, because totals are exact. So the aim was to make counting a match cost far less
than a nanosecond.

## How it was measured

With the tables and requests of `varied` at 10 M rows and seed 1, in one process without a node: five parts per shard, one doc in
53 hidden, caches off, 100 requests of each kind. The figure is the thread's CPU time. The machine was very busy, and one binary
varied by up to 1.5 times between runs. The responses had the same digest before and after.

| mean µs per search | before | after | what did it |
|---|---|---|---|
| any of 1,000 sellers' ids | 200,530 | 15,652 | bands looked up once; a Bloom filter in front of a hash set |
| `exists` and `must_not` | 30,282 | 1,560 | presence stored as a bitmap |
| a range of numbers in no order | 25,156 | 2,250 | the sketch |
| a range of dates with NULLs and outliers, and two terms | 14,608 | 816 | the sketch |
| a term in two days of a log | 3,656 | 156 | coarse zones narrow the docs |
| random `bool` trees, three deep | 21,405 | 1,596 | every clause masks |
| random scored `bool` trees | 37,581 | 3,888 | tiers |
| a term or a range, scored | 37,634 | 5,041 | tiers |
| autocomplete by a prefix | 4,152 | 1,300 | one buffer for all the terms; the tail's terms compared as integers |
| one word of long texts | 394 | 84 | block maxima |
| all of 2 to 4 words | 1,761 | 245 | dense bitmaps; the matches as candidates |
| 75% of 6 to 12 words | 3,178 | 565 | counters on bitmaps |
| a phrase | 3,056 | 2,169 | see below |

Prefetching all the scattered places of a batch before gathering them later took another 15 to 30% off the kinds with ranges.
That was measured with both binaries on one core at the same time.

The Larkspur mix did not change. Measured in the same way, it took 455 µs before and 456 after with caches off, and 269 and 274
with them on.

## Ranges

| option | why not, or why |
|---|---|
| Bands (postings by value) for every numeric type | They take 14 bits per doc, and a wide range costs a nanosecond for each match. They remain for integers, where equality is common. |
| A faster scan of the column | Memory is the limit: a double is 8 bytes, and narrower numbers lie in records of 12. |
| A cumulative bitmap at each of 16 quantiles | It takes 16 bits per doc, and an eighth of the docs are still in the two end bins. |
| **A column sketch of up to 7 bit slices** | 7 bits per doc, and 1/64 of the docs are in the end bins. Fewer values need fewer slices, and a clustered column needs none. |

Only the last was built. The others were ruled out by this arithmetic. Building the sketch in memory on first use would have saved
disk for columns that nobody filters, such as Larkspur's sellers. But the first search of each segment would stall, and it would be
heap that cannot be paged out.

The price is disk. In the search example, a Larkspur row without `_source` grew from 60.0 to 63.3 bytes.

## Scores

A word's score is `weight / (1 + k1 × penalty)`, and the penalty depends on the snapshot only through the mean length. So each block
stores its least penalty at the segment's own mean length, in two bytes. At another mean length, the bound is scaled by the ratio of
the two. That is nearly the true block maximum, at any snapshot.

An [earlier entry](matching-and-hits.md#wrong-guesses) argued that MaxScore could save only a constant factor, because exact document
frequencies read every posting anyway. That stopped being true once a dense word was counted as a bitmap, 512 docs per instruction.
The three ceilings that stood in for MaxScore are gone.

## Sorting by a keyword

After `search_after`, nearly every zone spans the page's values, so a page in the middle read every match's keyword. Such a sort now
reads the postings of the next few terms, if they are few and hold a full page. The next page of 3.3 M products by brand went from
15.0 ms to 1.5, with both binaries on one core.

## What is still slow

- **A phrase of very common words.** Its exact total needs every position of both words. One request in a hundred costs 100 ms, and
  sets the mean. Comparing several positions in one word, and a table for finding a doc in its block, gave only a third.
- **A wide range with no other clause.** Half of its time goes to the docs in the two end bins. OpenSearch reads 10,000 points and stops.
- **Requests that take under 100 µs in the engine.** The kernel's share, in waking threads and in sockets, is then the larger part.

## On real text

`bench/run text` was not used for tuning. One run of the starting commit and of this change, at the same time on the same busy cores, in
ms of CPU per search: any of 10 to 50 words, 2.36 and 1.62; any word of a sentence, 1.56 and 1.01; a phrase of 3 words, 0.90 and 0.57.

## Can the tests fail?

Nine mistakes were put in by hand, one at a time. `search/bounds.rs` caught eight: a block maximum 2% too low or not scaled to the mean
length, a tier dropped on a tie, a nested clause not split on, an end bin taken as inside, an end band left out, NULLs kept by a set of
numbers, and a count of failed clauses that was off by one. It missed collisions in the table that finds a doc in its block, which now
has a test of its own.
