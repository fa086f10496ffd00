# What cleanup remembers, and when it rewrites

All figures are from a shared and very busy machine. Times are one thread's CPU, except where they come from
`examples/costs.rs`, which reads the wall clock.

## Deciding what can go

A part's history had an entry on the heap for every commit, for ever. Dropping the entries before the oldest
snapshot is not enough: one report would then hold every commit since it began, and every version that those made.

Instead, commits with no kept position between them are **added up** into one entry, and a version that began and
ended within the sum cancels out. That one step trims the history, finds the versions between two pins, and drops
their side records. A version is removable just when nothing names it, so there is no second list to keep in step,
and the counts in `status` need no scan.

The sums are compressed bitmaps, which take at most two bytes a doc. With 20,000 rows updated 20 times under one
pin, a replica ended with 40,000 versions and 171 kB of heap in all: 4.3 bytes a version. The longest that a
horizon took, with 3.3 M rows, ten pins and 33,000 updates to add, was 14 ms.

Recent commits use the same type, which keeps the code to one path and costs a little: a one-row update took 14.8 µs
in the replica, against 11.5 µs with plain lists (one run of each, side by side).

The files are never trimmed. A segment's history files cannot outgrow its dead, and go when it does.

## When to rewrite

Rewriting a segment at one dead version in n copies n for each that it clears. `examples/dead.rs`, with
`BUSY_WASTE` changed, made 1.5 M updates to random rows of 1 M, with no pin:

| rewrite above | seals and merges | a version updated | live segments were, on average |
|---:|---:|---:|---:|
| 5% dead | 56 s | 38 µs | 97.6% live |
| 10% | 39 s | 26 µs | 95.5% |
| **20%** | 26 s | 18 µs | 91.0% |
| 40% | 21 s | 14 µs | 84.2% |

Past 20% there is little left to save, since ordinary merges are most of what remains. And the dead are cheap behind
a bitmap: [60% dead cost a search 21%](deciding-visibility.md), and 2.6% cost nothing that we could measure. So a
busy replica waits for 20%.

A replica at rest pays once and gains for good, so it goes further. It has no clock, and takes the node's checkpoint
timer for its ticks.

| the replica | rewrites a segment |
|---|---|
| always | that nobody reads, which only deletes it |
| busy | above 20% dead |
| at rest: two ticks, each with less than a change for 10,000 rows | above 3%; it also [merges less even runs](dead-versions.md), as [a busy one now does too](what-a-write-costs.md#when-to-seal-and-merge) |
| silent | with anything removable, once each tick of silence has paid for copying 100,000 versions |
| asked by an operator | with anything removable |

Coming to rest took that shard 1.5 s more. After pins were released, shards of 3.3 M rows were back at 322 to 342 MB,
against 326 MB when freshly built, for less than 40 ms of jobs.

## Smaller choices

- **A request does not chase writes.** Under steady writes there is always something removable, and "until none is
  left" would rewrite the shard without end. A request covers the parts that there were, and the rest when writes
  pause.
- **A handful of pinned versions stay where they are.** Every merge finds a few that ended in the last second. A
  segment for them would cost a second pass over the inputs, so below one in 128 they stay with the live.
- **Turning cleanup off does not stop the horizon.** Closed snapshots are still refused and history is still
  trimmed, so memory stays level. Only the versions stay, in history segments of their own.

## What is not bounded

While no horizon arrives, history grows by an entry for each commit, as it did before there was cleanup.
