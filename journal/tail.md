# The tail, and the bitmap of a view

**Decision:** new versions go into an appendable inverted index behind one lock. A view's bitmap is copied a page at a time.

## The problem

A transaction must find its own edits in its next statement, so a version has to be searchable as soon as it is applied. Most batches are a row or
a few. Each is followed by a new immutable state, while searches still hold older ones.

The program is `trials/segment/src/bin/tails.rs` at commit `c0bef25`, and was removed afterwards. The machine was shared and busy (a load of 20 to 40 on 32 cores).
Ranges are over three runs, the first of them just before a small speed-up of pushes and merges (`8b75b23`).

## Making versions searchable

49,999 Larkspur rows were added, and then searched for one word with five facets (40 matches on average). The tiny segments were written to a
file system in memory, so their syncs were free, and ten of one size were merged into one of the next.

| | µs a row to add | parts at the end | µs a search |
|---|---|---|---|
| **appendable tail** | 3.1 to 6.9 | 1 | 1.2 to 1.3 |
| a segment for each batch of 1 | 56 to 71 | 40 | 11 |
| … of 10 | 20 to 22 | 5 | 3.1 |
| … of 100 | 12 to 14 | 5 | 3.1 |
| … of 1,000 | 8.4 to 9.7 | 5 | 3.1 to 3.3 |
| scan an array of numbered words, only counting | not measured | 1 | 65 |
| scan the rows, analysing each title | nothing | 1 | 11,400 to 13,000 |

The tail has still to be sealed once, for 3.3 to 5 µs a row. So for batches of 1,000 the two ways cost about the same, and for the single rows that most transactions
write the tail is seven or eight times cheaper. Segments built only in memory would narrow that, by an amount that I did not measure. The 40 parts are the worst moment of their cycle,
and the 5 are nearly the best.

Tiny segments would have needed no lock, which was their attraction. But each merge renumbers docs, and everything that names a doc would have to follow it
many times a second. Scanning is simplest of all, but even its kindest form costs a search 65 µs for each shard, before it counts anything, and it needs an executor of its own.

The tail did not need one. Its columns are the same type as a segment's, with wider strides, and its postings come in the same blocks.

I had hoped for 2 µs a push. The best that I saw, over millions of rows, was 2.8. A row is about 15 lookups in hash tables and some 30 appends.
The tail also takes 727 bytes a row by its own estimate, spare capacity included, which is eight times a segment's. It should be sealed by size.

## The lock

A search holds a tail's read lock for as long as it searches that part, and a push waits for it. With four threads searching one tail:

| readers | wait and push, p50 | p99 |
|---|---|---|
| 500 µs of other work between searches (two runs) | 5 to 7 µs | 0.2 to 0.7 ms |
| nothing but this tail | 68 to 96 µs | 0.3 to 12 ms |

The first is the nearer to life, since the tail is a small share of any search. The long waits are probably readers that lost their core while they held the lock.
`Tail::extend` pays the wait once a batch. A heavy aggregation does delay the appender by its time on the tail; if that comes to matter, the remedy is
arrays that never move and a published length, at the cost of `unsafe` code.

A plain fair lock would deadlock when a thread that is reading calls `View::hide` with an appender waiting in between, and a lock that favours readers can starve the appender.
So there is a gate that only a thread's first read must pass. The test for this hangs if every read has to.

## The bitmap

One doc is shown or hidden while an older state is still held, and 5,000 docs in order are tested. The mapping had no fields, so neither side kept BM25's totals.

| docs | a change, paged | a change, flat copy | 5,000 tests, paged | 5,000 tests, flat |
|---|---|---|---|---|
| 100,000 | 0.22 µs | 0.13 to 0.15 µs | 4.5 to 4.7 µs | 3.4 to 4.4 µs |
| 1 M | 0.63 to 0.66 µs | 3.5 to 3.7 µs | 4.6 to 6.3 µs | 3.6 to 4.3 µs |
| 10 M | 4.5 to 5.5 µs | 61 to 84 µs | 6.1 to 7.7 µs | 4.7 to 5.2 µs |

Pages cost a search a microsecond or two, and make a change to a large segment 14 times cheaper. They also mean that a state which is held keeps some kilobytes
and not 1.25 MB. What remains grows with the table of pages, 306 counted pointers at 10 M docs, which is why a page is as large as 4 KB.
The table was later [given a second level](what-a-replica-costs.md#changing-a-view).
