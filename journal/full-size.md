# On the way to two billion rows

The target is 2 billion rows on 40 machines, and one run of it is all that we can afford. So everything was
first tried on fewer, with the same 50 M rows a node. The machines were virtual, of 8 cores, and their network went
through tunnels that used those cores. Every figure here is from one run. [scaling-runs.md](scaling-runs.md) has the results.

## A table that no store can hold

The stand-in takes 270 bytes a row, so 540 GB. But a listing is a function of its id, and a run changes about one in a hundred.

We first meant to put a computed row in the place of each slot's newest version. Then its first update makes
a copy of it for the report's pin, a checkpoint needs a mark for each row that is gone, and cleanup must never free such a
slot. That was given up on paper. Instead computed rows have slots of their own, and **an update is a move** to an ordinary slot
under the same key. The store could already follow a row that moves. All that is kept of a computed row is the position at which
it ended, so a pin costs nothing for it. A property test plays the same writes over a computed table and a stored one.

## The build

Four tasks scanned the table and queued rows one at a time, each shard's task encoded and freed them, and a second scan
counted them for the progress notice. We had expected to need a new design: compression, several builders, or building a shard
once and copying it. But it was enough to scan on every core, and to encode rows where they are made, 32 KiB for a shard at a time.
That serves any large table. The old way was not measured on these machines.

| nodes | shards | rows a second | the limit |
|---|---|---|---|
| 5 | 8 | 0.70 M | the slowest node, with all its cores busy. The store used 1.6. |
| 20 | 30 | 2.7 M | near both, after the generator was made a little cheaper: the store's machine was 76% busy |
| 10 | 60 | 2.0 M | near both: the store's machine was 82% busy, 5.5 cores of it in the scan, and a node 77% |

Much of the scan is the generator, which a real table would not need. The tunnel took under one core of the store's, so compression
would gain little.

## Checking answers

`snapdex.scan` takes microseconds a row for each search, which here is hours. The judge turns that round: it makes each row once,
and offers it to the few sampled searches that name one of its words, its category or its seller. Scores need the whole table's
figures before any row can be ranked, which looked like a second pass. But a score depends only on a title's length and on how
often it has each word, so the best twenty of each such profile are kept, and ranked at the end. 423 searches and the report
against 250 M rows and 2.2 M edits took 236 s of CPU and 0.6 GB. So it needs no more than one machine, and runs after the others are gone.

Which commits a snapshot holds is known only if nobody is committing, so drivers pause between steps by the clock, and write down
when. Two writes to one row that overlap may commit in either order. We read such rows back, as we do those whose commit
failed: 286 rows for those 2.2 M edits, and 3,206 for 6.7 M in a run that killed the leading store at a higher rate.

## What broke

**A node that lost its disk never came back.** At 3,125 transactions a second it was green 139 s after its start. At 25,000 it copied its shards
in 110 s, found that the feed had gone on without it, and began again. The feed was kept for a million commits, or 40 s, except for a replica that
was being *moved*. Now it is kept for any replica whose node answers, and only for that shard. Under the same writes, 18 shards were then copied once each, in 97 s.

**A backlog was served breadth first.** After the leading store was killed, commits paused for 1.06 s, but search p99 over ten seconds was 2.3 s, and
one node's heap went from 1 GB to 7. A search's age counted for at most 100 ms in the queue, so its second round waited behind
the first rounds of the whole backlog. Now all its age counts, until it proves heavy. The next such kill gave 1.03 s, but on another cluster, so that is no clean comparison.

**A store's checkpoint held commits up.** At 25,000 transactions a second, commit p99 was 45 to 80 ms in most seconds, and 170 to 600 while
a checkpoint was written. It read 256 rows under one hold of the table's lock, which the thread that applies commits needs for each row. It now reads eight. On 20 nodes
the seconds around a checkpoint then had 50 to 115 ms, which again is another cluster.

## Not mended

**The sellers' facet leaves the fast path at 419 M rows,** where `seller_id` comes to span more than the 2²² slots of a counter. No run on one machine could have shown it. We tried
allowing 2²⁵, with room for one such counter to each thread, in the engine's own benchmark with 20 M rows and 20 M sellers. The mean search went from 386 and 381 µs to 2,649 and 2,638, with the same
answers. We suppose that arrays of 128 MiB were being made and cleared again and again, but did not profile it. The change was three lines, and was never committed. What is wanted is a counter
that hashes slots beyond some number, so that such a facet can have its counts cached like any other. [That has since been built](one-aggregation-engine.md).

## Wrong guesses

- *That the disks would be too small for `_source`.* Five replicas took 13 to 14 GiB, and under 20 at the height of the build, of 24.
- *That a node which holds 750 searches a core alone would hold them among others.* Alone it held 800 to 1,075. In a cluster, with the same rows, 375 to 450.
- *That the network's cost would be in bytes.* It is in packets. The tunnels took less of the leading store during a build of 2 M rows a second than
  under 25,000 short transactions, when they took over two cores.

## Forty machines, after the engine was rewritten

[scaling-runs.md](scaling-runs.md#at-full-size) has the figures. The cluster ran for about an hour, and took about 400 core-hours.

**Ten nodes did not predict forty.** From [ten nodes](cluster-cost.md) we had projected 22 ms of CPU per search, and measured 30 to 32. We have not accounted for the difference.
Each search asked 15 nodes and not 4, and the machines were not the same.

**The limit was not the mean CPU.** Flat out, the mean machine had a third of its cores idle. Placement on a ring keeps the number of nodes per search low, but a node's load can then move only to its
neighbours, and a run of slow neighbours saturates while the rest wait. It may also feed itself: a query that is steered away from its usual nodes misses the cache. In the worst two minutes
of the long run, misses rose by half and hedges sevenfold. Placement that weighs the speed of nodes, and no hedging while queues are long, are the first things to try.

**Two mistakes in admission control** showed only here. See [overload.md](overload.md#wrong-guesses).

**Nicer search threads.** Commits had slowed when searches saturated the nodes, so search threads now run at a niceness of 5. With that, twice the peak of searches left commit p99 where it was.
We have no run on these machines without it.

**Not tried:** giving each running search a core of its own, against the kernel's packing of threads; and overlapping a snapshot's confirmation with the search. Link-time optimisation
of the whole program is still off. With it, a build took six minutes on a busy machine.
