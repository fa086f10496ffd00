# The tail, and the bitmap of a view

**Decision:** new versions go into an append-only inverted index, of which each search has one fixed state and takes no lock. A view's bitmap is copied a page at a time.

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

## The lock, which has since been removed

This section describes the first design. [The next one](#one-fixed-state-without-a-lock) says what went wrong with it.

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

## One fixed state, without a lock

A review found two faults with one cause: a search read the *live* tail under a lock, and opened it several times.

- **A wrong count.** A facet checked that a column fitted 64 bits, and opened the tail again to count. In between, a transaction had written −10²⁰, which it later rolled back. The view hid that doc, but not its effect on the column's bounds.
- **Stalled commits.** A slow phrase held the read lock for 24 s. The applier waited for it, and commits waited for the applier.

I had written above that "docs that came later are simply not in the view". That was true of docs, and false of everything that sums docs up.

| option | verdict |
|---|---|
| Hold one reader for the whole search | It fixes the count, and makes the stall worse. |
| Small immutable chunks that are merged, as in a list of memtables | Not built again. The table at the top measured it, with files in memory: 56 to 71 µs for a batch of one row against 3 to 7, and searches 2.5 to 9 times slower. At 25,000 commits a second over 180 replicas, a batch is a few rows. |
| Two copies that take turns (left-right) | Not built. The appender must wait for the readers of the other copy, or else copy the whole tail. A pin's view can live for an hour. |
| Append-only arrays with postings in linked slices, exactly as in Earlybird | Not built. Nothing is ever copied, but a list is no longer one slice, which phrases, skipping and sealing all rely on. |
| **Append-only arrays that double, with published lengths** | Chosen. The code that reads columns and postings did not change. |

A state is a length, and for each field its flags, bounds, number of terms and hash table. It is copied once for each batch. A state does not record the length of
each posting list, since a reader can cut a list at the first doc that its state lacks. Outgrown buffers are freed by a chain of reference-counted epochs
that belongs to the tail. With `crossbeam-epoch`, one long search would have held back the garbage of the whole process, with no bound. The `unsafe` code is in one file,
`tail/append.rs`. Its tests, and one in which a reader checks states while the tail grows, pass under Miri:

```sh
cargo +nightly miri test -p snapdex-segment -- tail:: readers_see_their
```

Fixed states bring a trap of their own. A view that is remembered for a pin has the tail as it was then, and the pin's owner may write later. Showing such a doc
would have been ignored in silence. So `Ledger::view_at` moves the view on to the newest state, and `View::set` asserts that this was done.

### What it costs

Commits `ec9dbbc` and `0529b10` were run in turn on a quiet machine of 32 cores, three times each. Each figure is the median, with the range in brackets.

| | with the lock | without |
|---|---|---|
| `bench/run writes --rows 2000000 --rate 25000 --hold-seconds 12`: cores busy on the nodes | 9.3 (9.1 to 9.6) | 9.4 (9.0 to 9.5) |
| commit p99, ms | 51 (46 to 488) | 40 (34 to 40) |
| search p99, ms | 25 (22 to 44) | 23 (21 to 24) |
| `examples/writes 2000000 60 30 25000 30`, one thread with cold caches: CPU to take in a version, µs | 6.5 (6.5 to 6.9) | 7.7 (7.5 to 8.0) |
| the same with checkpoints and merges, µs | 10.7 (10.6 to 11.5) | 12.6 (12.0 to 12.7) |
| CPU for a search under those writes, µs | 565 (554 to 611) | 592 (583 to 598) |
| CPU for a search just after the build, µs | 341 (324 to 356) | 386 (384 to 445) |

The worst run with the lock was short of CPU on its host, so its latencies say nothing of the lock. Neither side kept commit p99 under the scenario's 25 ms at this rate.

So a version costs about 2 µs more, which is about 2% of what the nodes spend at that rate, and the cluster as a whole shows no difference. I did not find out how the 2 µs divide. The candidates
are copying the state, and an allocation for each new term, which used to have two occurrences inline. The tail also fills sooner by its own count, which is now the true
size of its buffers: the build ended with 60 segments and not 50, which probably explains the last row.

Some short locks are still shared between searches and the applier, none of them the tail's: a segment's log of flips, and the tables of cached views. Each is held for
a bounded step, and never across a search's check of its deadline.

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
