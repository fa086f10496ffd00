# Views for many pins, and for a writer with many changes

**Decision:** a view is made from the nearest one that is already known, and costs what the two differ by. That holds between pins, and between one writer's searches.

## The problem

A part cached 16 past views. After a large update, a search at a 17th pin undid the whole update every time. And each search of a writer added up all of its
changes again, which took 180 to 295 ms after an edit of 500,000 rows.

## Pins

The cache is now limited by bytes: as much as 64 views that share nothing, or 8 bytes per version. A view that is made from its neighbour shares every page of
the bitmap in which the two agree, so pins with few commits between them take very little. Eviction is GreedyDual. We chose it over LRU by argument, not by measurement:
snapshots that lag a little behind come and go by the hundred, and must not push out the one view that took 30 ms to make.

## A writer's own changes

We considered three designs, and built only the last.

1. *Resolve each side record to a doc when it arrives.* Even the first search would be cheap. But a follower's feed may lag, so the version that is meant may not be
   committed yet. And every write would pay for the few writers that search.
2. *Cache the views for one snapshot.* Under READ COMMITTED every statement has a new snapshot, and a seal replaces a part every few seconds, so it would hardly ever hit.
3. *Keep what depends only on the changes,* which is the set of ended keys and of live own versions, and move it from one snapshot, part or command to the next (`index/overlay.rs`).

The difference between two snapshots comes from comparing the pages that their bitmaps do not share. So it needs no history, and is as right for an older snapshot, or one with running writers, as for a newer.

## Figures

`bench/run cliffs`, 3 M rows, caches off, ms of a node's CPU per search. One run of each, on a shared and busy machine.

| | before | after |
|---|---|---|
| a shopper | 0.58 | 0.44 |
| a seller, after editing 1,000 rows | 0.94 | 0.54 |
| after 100,000 | 45 | 0.45 |
| after 500,000 | 295 | 0.49 |
| one pin open | 0.59 | 0.65 |
| 1,000 pins open | 2.68 | 0.64 |

`crates/engine/index/examples/costs 3000000` times only the making of views, by the clock, on the same machine:

| | |
|---|---|
| a seller's first search after editing 500,000 rows | 440 to 630 ms |
| the same again | 0.02 ms |
| 2,000 commits of others later | 0.5 ms |
| after editing 1,000 more rows | 4 ms |
| after rolling those back to a savepoint | 0.2 ms |
| after a seal | 0.3 ms |
| the first search at a pin, behind an update of 1.5 M rows | 22 to 40 ms |
| any of 1,000 pins at random, one commit apart | 0.001 ms |
| the same, 100 commits apart | 0.3 to 0.5 ms |

## What is left

- The last row is a miss. A hundred scattered commits touch most pages of 32,768 docs, so such pins share little, and only about a hundred fit. A search at any other copies
  those pages. Repeated searches at one pin do not pay this. The cure would be a page that is another page plus a short list of flips, which every reader of a bitmap would have to know of.
- The first search after a very large edit did not get faster, and may be slower, since it also builds a table of the keys. Most of its time is spent in looking keys up, because a merge
  has made the guesses of the side records stale. Prefetching those lookups in batches gained nothing that we could measure.
- After a merge, a writer's next search looks up each key that it has ended in the new segment.

## Can the tests fail?

The model test has a second workload, with long transactions, savepoints, cursors, and commands that are out of order. Its caches are small, and it asks old and new states in any order.
Of eight mistakes that were put in by hand it caught seven, and only the new workload caught the one that assumed commands to ascend. The eighth needs a snapshot that is older than a row which the writer has ended.
The script `own_side_record_ends_a_version_that_a_later_snapshot_shows` was written for it, and catches it.
