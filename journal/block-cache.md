# The block cache

**Decision:** each segment has a reserved range of addresses, into which blocks of 4 KiB are verified and copied on demand. Readers pin with hazard pointers, every read
returns a `Result`, and a CLOCK with two tiers evicts (`segment/block_cache`). It replaces [paging by signals](verified-reads.md).

## The problem

Paging by signals took one lock for every miss, kept whichever segments had opened first, and changed bytes under live references. With room for a half and a quarter of an index, a node
kept 10% and 1% of its rate. But an index that fits is the main job, and its readers paid nothing. That had to stay so.

## The options

Only the last was built, so the others have no figures.

| option | |
|---|---|
| frames in a pool, reached through a table for each file | A miss is cheapest, since it needs no page fault and no `madvise`. But every load of an index that fits would go through the table, and a gather would become two. Texts, lists and bitmaps span blocks, so they would have to be cut or copied. |
| slots in place, with a count of pins for each block | A gather of 1,000 docs would make 2,000 atomic writes to lines that all cores share. |
| slots in place, with epochs | One long merge or report would hold back every eviction, so memory would have no bound. |
| slots in place, read optimistically and validated afterwards | Bytes would change under a reference. |
| zeros or empty slices after a failed read, and a check at the end | No signature changes, but values that contradict each other cause panics, as before. |
| **slots in place, with hazard pointers** | Kernels keep their slices, a hit writes nothing shared, and a file that is whole needs no checks. A miss pays for a page fault and an eviction, which are two thirds of its cost. |

## How it works, where that is not obvious

- **A read of a whole file costs what it did.** A paged array has an empty plain slice, so the bounds check that `get` always had is also the test for paging.
- **Two kinds of read.** A slice that is returned is pinned until its reader ends. One that is lent to a function is released at the reader's next miss. Scans and merges use the second, and a merge
  replaces its readers after every 65,536 postings. So what is pinned is, for a search, its terms' lists and the texts that it has asked for in one segment. For a merge it is about one term's lists.
- **A list is loaded whole when it is opened,** without its positions, which moved behind it. That is one read, and it keeps errors out of the cursors' loops.
- **No slice covers an absent block,** since another thread may be filling it. So a gather that is dense loads its whole span and uses the vector kernel, and a sparse one checks each place and loads words.
- **A view's bits need no reads, but its totals do.** If a length cannot be read, the view keeps the error and returns it with the totals. So showing and hiding docs still cannot fail.
- **Nothing is derived from a failed read,** so the caches need no guard. `lost_blocks.rs` shares one cache among 500 damaged copies of a segment, and catches no panic.

## What each change gained

`examples/larkspur` with 10 M rows in 1,004 MiB, on one thread, with the files in the page cache. The machine had a load of 100 to 200 on 32 cores, so times swung by half from run to run. The variants ran
at the same moment, and each figure is a search's CPU time divided by that of parsing its request, which no variant changes. There are two runs of each. `12d37df6` has the switches.

| | all in memory | half | a quarter |
|---|---|---|---|
| `86db9f1a` | 9.5, 9.6 | | |
| the cache, without the three below | 9.1, 8.8 | 12.8, 13.4 | 20.4, 19.8 |
| with huge pages for chunks that are mostly hot | | 12.4, 11.1 | 18.5, 18.7 |
| with one `process_madvise` for a batch of evictions | | 12.8, 12.2 | 19.3, 19.0 |
| with stored text not kept while the page cache serves it | | 12.4, 11.4 | 18.9, 19.1 |
| **with all three** | | 11.2, 10.7 | 17.0, 16.1 |

On a node with four cores, in steps of only 2 s, the three together took the rate at a half from 4,152 to 7,586 searches per second, and at a quarter from 1,352 to 2,866.
They gain more there, probably because each `madvise` interrupts the other cores.

Parsing is a poor gauge across rows and columns, though. It became about 6 µs slower after `86db9f1a` for other reasons, and it slows down when misses flush the CPU's caches. So the table ranks the variants, but flatters them.
Giving the lower tier a sixteenth in place of an eighth, together with the stricter rule for huge pages below, then cut what was read at a quarter from 7.5 to 5.8 GB for 40,000 searches.

## An index that fits

Here the two programs shared one core at the same time, three times, and parsing is subtracted. The answers' digests were equal.

| | `86db9f1a` | with the cache |
|---|---|---|
| µs per search, at first | 319, 313, 304 | 337, 328, 322 |
| after shrinking columns back to 64 bytes, inlining the plain path, and allocating a reader's history lazily | 327, 308, 321 | 328, 322, 332 |
| seconds of user time to build 1 M rows, at first | 13.3, 12.8, 13.1 | 14.8, 14.5, 14.5 |
| after merges began to read small whole files unchecked | 12.1, 13.8, 12.5 | 12.6, 14.2, 12.7 |

So both are about 3% slower. That includes other changes since `86db9f1a`, such as analysers. A profile shows no single cause: about 1% is in the merges that the example makes, and 0.7% in copying.

## An index that does not

`bench/run memory` with 8 M rows in 729 MiB, on a node of four cores, in steps of 8 s. It ran once, at the trial commit with all three changes, while the machine was least busy.

| room for this much of the index | all | 75% | 50% | 25% |
|---|---|---|---|---|
| searches per second, with the files in the page cache | 17,500 | 20,700 | 15,000 | 6,900 |
| with the page cache kept out | 16,700 | 8,400 | 6,700 | 3,800 |
| KiB read from the disk per search | 0 | 6 | 29 | 104 |
| what the disk alone would allow | | 648,000 | 129,000 | 36,000 |

That is 85% at a half, or 72% of the best column, and 39% at a quarter, against goals of 80% and 50%. The quarter still included the 13% for huge pages that is described below.
Two later runs met loads of 100 to 425, and say nothing: the node often got less than one core. Without the page cache the limit is the CPU that a read costs, and not the disk.

**The rate falls steeply once the facets' columns do not fit,** and in Larkspur they are about a fifth of the index. With room for 13% and 6.5% of 10 M rows, the example read 2.9 and 7.3 MB for each search, start-up
included, and took a mean of 2.5 and 4.5 ms. A node of 1 GiB built 50 M rows (4,606 MiB) and peaked at 903 MiB under writes, but answered only 56 searches per second on 1.9 cores, at a load of 700.
Five times the rows at 4.5 ms would explain most of that. It was not profiled.

## What failed, and wrong guesses

- **That checking blocks would cost next to nothing,** so that a restarted node need never load a file whole. It cost a quarter more CPU, mostly in scattered gathers, which went through the general path for each word.
  One pass over the states brought that to about a tenth. A thread now also loads the rest of each file that is searched, if all files fit.
- **Giving a new block the most credit.** All blocks then ran out of credit in the same turn, and hot ones were evicted in the order of their addresses. A block now gets little credit until a second reader uses it.
  The reader that missed it cannot count, since it prefetches a block and then reads it.
- **Making a huge page whenever three quarters of a chunk were present.** One scan was enough for that, and with room for a quarter the pages were split and made again all the time, which took 13% of a node's CPU.
  The blocks must now be hot, and a chunk that was split waits for a long time.
- **That columns would cause most misses.** With room for a third, the rows of hits caused half of the cost of misses, and looking up rare terms a quarter.

## What is left

- The hash tables of terms are still built on the heap, by reading every text, when a replica opens. As a section of the file they would be cached like the rest.
- Opening a replica reads the lengths of its text fields, to count its views' totals. A part's saved state could hold those.
- Misses are batched within a gather, a list, the terms of a query, the keys of a commit and the hits of one segment. Hits in different segments still wait in turn.
- A merge's output starts cold, unless everything fits. It could inherit its inputs' hot blocks.
- A search that sorts or groups by many long texts pins them until it has finished with the segment.
