# Why commits stalled

*[The next round](leading-store.md) found that the tunnel was not full, gave the leading store more room, and met the target on one machine.*

At full size, with 25,000 transactions per second, a backlog of commits built up three times in seven minutes, and p99 was 55 to 90 ms
even in good seconds. Nothing said where the time went.

**Every backlog that we reproduced came from a machine that was out of capacity, and nearly always from the leading store's.** That machine
now has more room, but not much. On these virtual machines the network alone rules out a p99 of 25 ms. On one machine the target is
still not held dependably. We later found and removed one cause there: [the stores copied their Raft logs for nothing](#the-stores-copied-their-logs).

Unless it says otherwise, a figure is from one run of `bench/run full` on 40 nodes of 2 cores, 3 stores of 8 and 3 drivers of 4, with 40 M
rows in 60 shards and 500 searches per second. The small nodes give the store the same traffic as the target does. The hosts were shared,
and the time that they stole from the leading store went from 3% to 240% of a core within half an hour. So compare only what was measured together.

## The measure

Each stage of a commit now has [a histogram](../docs/diagnose.md#slow-commits), and `bench/stages` prints them. Beside those we
timed the kernel's own round trip, with a connection to a closed port, and read each thread's CPU time from `/proc`.

## The cause

The benchmark has 1,000 sessions. At 25,000 transactions per second, each may therefore take 40 ms on average. If they take 45, a backlog
grows by 3,000 per second, and clients soon wait for seconds although no commit is slow. The old code was just at that edge:

| the old code, at 25,000 offered | a quiet host | a busy host |
|---|---|---|
| CPU stolen from the leading store, in cores | 0.03 | 1.8 |
| commits per second | 21,369 | 12,775 |
| a bare round trip between stores (`confirm`), mean ms | 7.2 | 12.9 |
| a batch's round trip to a shard; the part spent on the nodes | 9.8; 2.6 | 13.7; 2.9 |
| an fsync on the nodes | 0.5 | 0.6 |

The machine's network goes through one thread of a tunnel, which carried 120,000 packets per second and was 85% busy. Two thirds of those packets are
the clients' own statements. Overload also feeds on itself: when a reply takes over 40 ms, TCP sends a separate acknowledgement, and
the store then sent 10,000 to 12,000 more packets per second than it received.

We had suspected hot rows, fsyncs behind merges, purges of the Raft log and slow shards. None showed in the histograms. The hottest row is written
about three times per second, so we did not measure waits for locks.

There is a second way to a backlog. With 2,500 searches per second the small nodes were overloaded. A batch then took 13 ms on the nodes and 24 in all,
and commits fell to 20,800 per second. We have not mended that. Making search threads nicer is the first thing to try.

## What we changed

| change | evidence |
|---|---|
| **A write in a block does not wait for its leader to be confirmed** (6a304b3). Its commit proves the same. A checkout saves one round trip between stores for each of its rows. | 21,369 became 23,035 commits per second, within one run |
| **Nodes pause for 3 ms after a large batch of the feed.** A fresh snapshot's position is read before the confirmation, which hides part of that. | 23,035 became 23,394 with a pause of 5 ms, which is within the noise |
| **Sessions leave some cores free** (c0685fb). | With 4 threads and not 8, they took 2.4 cores and not 2.9, and applying an entry took 1.7 ms and not 3.8. We use 5. |
| **An entry's commits share one hold of the table's lock** (dedecc9). There was one hold for each row, and each put the readers to sleep. | Together with 8 entries in flight and not 4, the wait for the log fell from 18 ms to 11, and a statement's wait for a thread from 5 ms to 2. The rate went from 18,000 to 25,000, but on another store, with less stolen. |
| **A large commit [takes a later position](../crates/stand-in/README.md#a-large-commit-takes-a-later-position)** (c854176), and small ones go ahead of it. | At 12,000 per second, p99 of the wait for the log fell from 26.5 ms to 10.2, and the worst second from 2.8 times the median second to 1.1. A commit of 5,000 rows itself takes 60 to 90 ms under load. |
| **The link's thread queues a commit for the log** (975e31b), and waiters are woken only for their own changes (d4ed6eb). | None that stood out from the noise. It saves a session at least one wake-up for each commit. |
| **The feed is kept in chunks** (bed9a58). A checkpoint used to touch every record on the thread that applies commits. | Found by reading. Waits of 100 ms remain, so it was not their only cause. |

The first was [rejected earlier](commits-without-waiting.md#designs-that-we-did-not-build), because a deposed leader can report a count of
rows that is out of date. It still can, in a transaction that can never commit. It cannot report an error or a count of zero.

## Where the time goes now

At c4ae177, for 90 s at each rate. Times are p50; p99 in ms.

| transactions per second | 3,000 | 12,000 | 20,000 | 25,000 |
|---|---|---|---|---|
| the kernel's round trip from the leading store | 2.6; 5.1 | 3.2; 6.2 | 4.1; 8.1 | 4.6; 10.7 |
| `shards_queue` | 3.3; 5.5 | 3.5; 5.6 | 3.6; 5.6 | 3.7; 7.4 |
| `shards_append` | 6.4; 13.0 | 7.0; 19.7 | 8.3; 21.3 | 9.1; 21.2 |
| the part of it spent on the nodes | 2.7; 7.0 | 2.6; 10.1 | 2.7; 10.3 | 2.7; 9.3 |
| `log_replicate` | 3.3; 6.1 | 3.8; 7.5 | 4.9; 10.5 | 5.5; 11.4 |
| `log_apply` | 0.1; 0.9 | 0.2; 1.3 | 0.5; 3.2 | 0.7; 5.2 |
| `commit` | 13.3; 22.3 | 14.3; 29.8 | 17.8; 33.2 | 19.6; 40.2 |
| p99 of a whole transaction, over the three drivers | 35 to 45 | 41 to 47 | 52 to 66 | 50 to 100 in most seconds |

The cluster kept up at 25,000 for the 90 s. One driver had three seconds with a p99 over 250 ms, the worst at 302, and another had one. None of the whole run's 8,096
checks of freshness and 443 sellers' totals failed, but the sampled searches were not judged.

**Why 25 ms is out of reach here.** One transaction in twenty is a checkout of four rows, so those set p99. Its client makes six round trips to the store,
and its commit makes one to a node and one to another store. At the kernel's median of 4.6 ms, those eight take 37 ms before Snapdex does any work.
The client's six alone take 28.

## What did not help

| trial | result |
|---|---|
| **Followers relay the shards' batches and serve the feed** (b3c3ef6, since removed). The leader then talks to two peers and not to 40. | Switched on and off within one run: 25,146 and 24,818 commits per second without; 27,200 and 24,879 with the feed alone; 24,583 with batches alone; 27,817 and 26,758 with both. That is 9%, for two more crossings and new ways to fail. On a network without a tunnel it would probably lose. |
| Gathering for the shards for 6 to 16 ms, not 3 | Fewer packets, but the same rate: each commit holds its session for longer. |
| Long time slices for sessions; nice 5; running only when idle | 23,365; 23,687; 20,001 commits per second, against 24,403. |
| A cheaper session | Its profile is still flat. The kernel has 30% and the allocator 13%, and no function of ours has 2%. |

We did not overlap the two durable waits. A commit that is logged before its shards have it needs a new leader to send those changes again, or to ask the shards
about it, and one slow shard would hold up every commit behind it in the log. We also did not make an update of one number cheaper on the nodes:
their CPU for writes was not the limit in any of these runs.

## On one machine

These are runs of `bench/run writes` at 26,000 transactions per second for 60 s, on a machine of 32 cores that ran nothing else.

| commit | cores kept waiting by the host, s | p50; p99, ms | answers checked; wrong |
|---|---|---|---|
| 975e31b, before its last rebase; seeking the peak | 6 | 9.0; **19.1** | stopped before the checks |
| c4ae177, with `--rate` | 131 | 12.5; 82.6 | 95; 0 |
| the same | 94 | 11.4; 93.2 | 95; 0 |
| the same | 23 | 9.2; 355 | 94; 0 |

**So the target was missed in three runs of three.** A busy host may explain two of them, but hardly the third. Its quiet seconds had a p99 of 12 to 16 ms, and from second 23 it
had a backlog for six seconds. The `commit` stage had a p99 of only 22 ms, so that time was spent before the commit: in statements, or waiting for a session thread.
The bad spells of all four runs began between seconds 6 and 27. We suspected the three stores' checkpoints, which fall due together, and we were wrong.
We have not ruled out that a change between the two commits made it worse.

## The stores copied their logs

We added histograms for a statement's time, its lock waits and the wait for a session thread, and read each thread's CPU time once per second.
The runs below are of `bench/run writes` on virtual machines of 8 cores, scaled down to fit, with one copy of each shard.

**No store writes a checkpoint during the benchmark's minute.** With 10 M rows the last one has over a gigabyte, the next is due after as much log, and the
log grows by about 5 MB per second at the target's rate. Locks were not the cause either: with cores to spare, one statement in 2,000 waited for one.

What did show was the thread that purges the Raft log. It ran whenever the log was over a fixed size. A store's log is cut only at a checkpoint, so all of it is
still needed. But at the tenth attempt, 20 s later, the engine copies old entries out of the way. All three stores did so in the same second, at the
highest priority, and nothing was freed. Each copy of about 60 MB took half a second of CPU, and it came again 35 to 50 s later.

With cores to spare this did not show in p99. So we gave three stores four cores and 16,000 transactions per second, which kept them 75% busy. In the full
benchmark they are about 70% busy. Each row is one run of 70 s, on its own machine.

| | the purging threads' CPU, s | p99 in seconds 43 to 50, ms | p99 of the run, ms |
|---|---|---|---|
| purged when the log is long | 1.65, from second 44 | 15, 205, 562, 639, 460, 292, 126, 86 | 474 |
| **purged when it holds garbage** (d7f3bff) | none seen | 29, 28, 19, 12, 15, 13, 15, 13 | 170 |

The first row looks like the run that had 355 ms: a backlog of six seconds, most of it outside the commit. At its worst, p99 was 114 ms for a session thread
and 3 ms for a statement. At the target's rate the first copy should come 20 to 35 s into the hold, which also fits the
[unexplained spell of the second round](commits-without-waiting.md#steps). That is an inference: we did not watch the threads in those runs.
An earlier pair of runs, in which all processes shared seven saturated cores, showed no gain: p99 was 53 ms before and 94 after, with medians of 10 and 14.

A log is still freed after a checkpoint. One went from 147 MB to 43 under load, for 0.05 s of CPU among the three stores.

### What is left

- **The second row is still far from 25 ms.** It had a backlog in its first eight seconds. The `log` stage then took 19 ms on average while its parts took 3,
  so sessions whose commits were done were waiting for a thread, with their locks held. Tokio puts a task that another runtime wakes in a global queue, and a
  busy worker seldom looks there. A short `global_queue_interval` for the sessions is the first thing to try.
- It also had one stall of 300 ms on the node, near the end of a merge. `append` was slow and `replicate` was not. That run had a single shard, which took every write.
- **The first touch of a huge page takes 4 to 5 ms on these machines**, and up to 23, against 0.05 for the quickest. Any thread that grows a heap may pay that, even under a lock.
  We have not measured its share of p99.

### Indexing is not what writes cost a node

`crates/engine/index/examples/writes.rs` counts CPU time. With 30 replicas, as in this benchmark, a version costs 12.1 µs: 7.8 to take it in, 2.2 to seal and 2.2 to merge.
That is about 1.2 of the 9 to 10 cores that the nodes use, and 0.03 of a core for each node of `slice`. Its profile is flat, and the allocator has the most, with 6%.
We tried two small things with 8 replicas, three runs each on a busy machine, and kept neither:

| trial | µs per version | without it |
|---|---|---|
| Collecting the tail's probes with `push` in place of `extend` | 8.7 to 9.2 | 9.0 to 9.2 |
| Also beginning each of its lists at 64 bytes and not 16, for 10% more heap | 8.7 to 10.2 | 8.9 to 9.8 |
