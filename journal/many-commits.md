# Many commits a second

*This is the first round. [The second](commits-without-waiting.md) reached the target.*

The target is 25,000 transactions a second over 60 shards × 3 on one machine, with commit p99 ≤ 25 ms for a minute.
[The baseline](baseline.md) held about 4,300. **The target is not met.** At 10 M rows, 25,000 a second now stay within the limit
for the first 10 to 20 s of a run. Then the nodes fill up with merges and dearer searches, and p99 passes it.
A later search for the peak, at 9e414c1, held **11,651 commits a second** for the minute, with p99 at 20.2 ms.

Unless it says otherwise, each figure is from a single run at a fixed rate, with 500 searches a second, on a 32-core virtual
machine that ran nothing else. Searches were being made cheaper meanwhile, so the rows differ in more than this page's changes.

## The problem

On a shared machine, at only 3,000 transactions a second, the nodes used 7.3 cores and the stores 3.3. Their threads were
switched in 300,000 times a second, a hundred times a transaction, and two kernel functions that wake and switch threads had
36% of the nodes' samples and 44% of the stores'. Every queue already took "whatever has gathered". But with an fsync of 0.2 ms
nothing gathers, so each commit paid for a whole round of Raft, twice, and for waking all 180 replicas.

## Steps

| | rows | cores for nodes, stores | rate, for | p50; p99, ms | cores busy: nodes; stores |
|---|---|---|---|---|---|
| 1 and 2 | 3 M | 24, 5 | 25,000, 15 s | 1,634; 3,846 | 8.5; 4.3 |
| the same | 3 M | 18, 9 | 25,000, 21 s, partly under `perf` | 25.0; 576 | 10.7; 7.1 |
| the same | 3 M | 18, 9 | 15,000, 15 s | 9.0; 19.7 | 8.4; 5.5 |
| and 3 to 5 | 3 M | 18, 9 | 25,000, 15 s | 11.0; **22.8** | 10.4; 6.5 |
| and 6; the host kept us waiting | 10 M | 18, 9 | 25,000, 25 s | 434; 800 | 11.2; 6.7 |
| and 7, sealing every 30 s | 10 M | 18, 10 | 25,000, 20 s | 10.2; **18.7** | 9.7; 6.8 |
| 1 to 7, at 233aa82 | 10 M | 18, 10 | 25,000, 60 s | 21.1; 1,497 | 12.2; 7.1 |
| the same cluster, straight after | 10 M | 18, 10 | 20,000, 50 s | 12.1; 30.8 | 12.5; 6.5 |

In the run of 60 s, each second's p99 was 18 to 25 ms for 13 s, and 26 to 41 for the next 19. Then came a cliff. The driver has 500
sessions, so once a transaction takes 20 ms on average they cannot carry the rate, and arrivals queue for a session.

1. **A replica is not woken for feed that does not concern it** (5c45e40). Its *lull* proves the position instead.
2. **Commits gather** (93cfaf9), before the shards and again before the log, and all shards' batches leave at once. A fixed delay would
   slow a lone client, and one that goes by the rate would slow a few fast ones. So it goes by how many commits were lately in progress
   together, and ends when that many have come. We kept one request a shard, and not one a node, so that a stuck shard holds up no other.
3. **The table's write lock is held only for the change** (1312eee). Applying a row is nearly all cache misses, which are now taken
   under the read lock. The lock table is hashed.
4. **An append is answered from a forecast** (fa44ed5), without waiting for the replica's thread.
5. **Raft's thread writes to the socket itself, and pauses 0.25 ms after a crowded turn** (83da905).
6. **Small things** (d0e098f and after): a persistent vector copied up to 64 items for each commit, every session polled one shared
   token, and a bulk edit kept its thread for 1,024 rows. None was measured alone.
7. **Sessions have their own threads** (360870b). The median commit spent 6 to 7 ms between the log's queue and its answer, even when all 32
   cores were open to all. We guessed that the tasks which serve every commit were queueing behind bursts of statements. It is
   4 to 5 ms now, but again 6 once the rate is lost, so how much this step gave is not known.

The benchmark's split changed too. Three stores cannot do this on five cores, so nodes have three each and not four.

## The price

At 1,000 transactions a second the median commit takes 6.5 to 7.3 ms, where the baseline's took 4. A lone commit does not wait.

In `slice`, at 4 M rows with 1,875 transactions and 5 searches a second, a node used 0.25 of a core, on a busy machine. Its replica had 0.11,
more than half of it indexing and sealing, and Raft and the network had the rest.

## What the feed costs a node

At 5,000 transactions a second and 2 M rows, with no searches, for 5 s each. The time is for dealing the feed and applying it
(`snapdex_feed_seconds_total`). `bench/run writes --shards N` reports these under `feed_by_open_transactions`.

| replicas on the node | other open writers | messages/s | bytes a commit | µs a commit |
|---|---|---|---|---|
| 3 | 0; 2,000 | 249; 255 | 18.1; 18.9 | 7.9; 9.0 |
| 30 | 0; 2,000 | 276; 283 | 18.6; 19.5 | 10.3; 11.6 |
| 120 | 0; 2,000 | 322; 343 | 18.0; 18.9 | 12.8; 14.3 |

Bytes do not grow. Time is not quite flat: forty times the replicas cost 1.6 times as much, probably because each is colder and has
fewer commits to a delivery. The step with open writers always ran second, so its 12% may be theirs or the run's age. The nodes' whole
CPU, with Raft and indexing, was 2.6, 3.7 and 4.6 cores. A horizon still goes to every replica once a second, and lists the open
*snapshots*, so many open REPEATABLE READ transactions would show there.

## What did not help

These were switches in trial builds, which were not kept. Those at 10 M rows were tried one after another on one cluster, which slows as it ages, so
small differences mean nothing. All are at 25,000 a second.

| trial | result |
|---|---|
| Short time slices for Raft's threads, and seals and merges at nice 10 (3 M) | p99 232 ms, from one stall of 4 s; 22.8 without |
| The same, with five workers for a store and not nine (3 M) | stores 5.9 cores and not 6.9, but p99 72 ms |
| The same, with a pause of 0.5 ms (3 M) | p99 30 ms |
| Short slices for the network's threads too, and jobs at nice 5 | the wait for shards at p99 was 13.5 and 16.0 ms, either side of 21.8 without. But searches' p99 was 158 and 213 ms against 107, and commits still broke. |
| All nodes sharing their 18 cores; everything sharing all 32 | p99 281 and 895 ms; 451 just before |
| Gathering for 2 ms and 0, not 3 and 1 | p99 121 ms in one run and 325 in another |
| Sealing every 30 s, not 10 | nodes 12.9 cores against 13.2 to 15.4, and 13.4 against 14.7. Promising, but not shown. |

We had expected the disk, and the one thread that applies commits, to be the limits. Neither showed as one: that thread uses about a quarter of a core on each store.
Two waits of 100 to 200 ms for the stores' log, late in one run, are unexplained.

## What is left

- **The nodes.** At this rate a fifth of the table is rewritten each minute. In one profile seals, merges and indexing took over half of their CPU, and searches a quarter.
  Raft's thread then waited for a core over three times as long as it ran, and the wait for shards is about 20 ms at p99. Most updates change one number, yet the whole row is indexed again.
- **Searches get dearer as they queue**, because a later round must undo more commits to get back to its snapshot.
- **The stores** spend 280 µs a transaction, two fifths of it in the kernel, and no function of ours has over 5%. Each statement in a block
  waits about 1 ms for a majority to confirm the leader.
