# Notes from one search to the next

**Decision:** besides [counts](cached-counts.md), a node keeps three more things, each about one segment: what a query
matches, how many visible docs have a word, and which docs score best for a word. None is ever invalidated.

## The problem

At 50 M rows the target allows 1.33 ms a search for everything. I timed the phases of the example `larkspur` there, in two
shards of nine parts, with a write before four searches in five. The machine was shared and busy throughout.

| µs of the mean search | before | after, warmed up twice as long |
|---|---|---|
| finding matches | 221 | 125 |
| offering them as hits | 157 | 73 |
| facets, and comparing matches for their cache | 173 | 115 |
| counting the visible docs of each word | 78 | 33 |
| labels and `_source` of the hits | 45 | 38 |
| all | 739 | 451 |

I had expected facets to rule. But most of the time went on matches and hits that the search before had found too. And the
2.5% of searches for any of two or three words cost 23% of the whole, since they are seldom repeated.

## What is kept

| note | why it holds at any snapshot |
|---|---|
| **A query's matches**, hidden docs and all, if finding them took tests and not just a list | A segment never changes. The view strikes out the hidden. The note has the query in full, since here a collision would be a wrong answer. |
| **A word's count**, with the *moment* of the view that it was taken in | Views log their flips, so the docs that differ between two moments are known, and only those are looked up. |
| **A word's champions**: its best docs, and of those that tie only the first by key | The weight scales all scores alike. If the mean length has moved by 0.2%, or too many champions are hidden, the note is not used. |
| **Borrowed counts**: an OR starts from the counts of its commonest word | Counts are corrected by comparing two sets of docs, and any two will do. |

The page on counts turned down a log of changes, since an entry a few seconds old has thousands to test, and a writer's own
view is in no log. The first is true of a rare word, which is cheap to count anyway. A word is dear because it is common, and
so it is asked about often and has few changes to test. The second went away when the log moved into the views themselves:
it is a tree, and a writer's view or an older snapshot is just a branch.

Champions were not in the plan. Impacts were meant to make one word cheap, but a word of middling frequency seldom repeats,
so its last hit ties with every title of four words: one match in twenty, each with a length and a key to fetch. They are
found on a word's second search, since that reads all its postings.

## What it gains

In turn on one core, 10,000 searches after 30,000. The digests were equal. The gains on [ORs](matching-and-hits.md#ors-and-phrases-again) are included.

| µs a search | before (`dbdac27`) | after (`1480b6c`) |
|---|---|---|
| 50 M rows, mean | 841, 856, 831 | 497, 509, 587 |
| the same, p99 | 7,317, 7,234, 7,051 | 3,605, 3,710, 4,229 |
| the same with no cache, mean | 1,318, 1,319 | 1,427, 1,330 |
| 10 M rows, mean | 271, 335 | 231, 248 |
| 1 M rows in 6 shards on 3 shares, mean | 351, 440 | 392, 488 |

Without the cache nothing was gained. The last row's "after" has other rounds too, and its parsing, which did not change,
was a fifth slower, so it shows only that notes gain nothing at that size.

After 70,000 searches the notes took 356 MB. So the fixed 256 MiB became `--cache`, by default 128 MiB a core.

## What failed, and what is left

- **Prefetching a block's records** into the second-level cache before counting them, on one word with no cache at 50 M rows:
  1,444 and 1,392 µs without; 1,469 and 1,431 with a line a doc; 1,397 and 1,324 with two. That is the third such trial, and was not committed.
- Huge pages needed nothing: the segments were already mapped with them.
- A search for one word still lists its matches, for the facets to compare: about 50 µs of the mean. The log of flips could
  save that too, but everything that counts would have to do without a set of rows.
- Hits by a number are not kept. They are about 20 µs of the mean.
- The finance report over 50 M rows takes 320 ms once and then 39 ms, so it was left alone.

## Can the tests fail?

Seventeen mistakes were planted by hand, in the notes, the ceilings, the phrases and the ties. Fourteen were caught at once.
Two got tests that now catch them: champions hidden behind their own kind, and a keyword's first eight bytes taken for all of
it. The last changed no answer. [The paths and their tests](../crates/engine/README.md#fast-paths-and-caches) are listed.
