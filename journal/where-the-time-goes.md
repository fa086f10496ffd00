# Where the time goes at full size

## The question

At 2 billion rows on 40 nodes, how far are a search, a commit and the build from what the machines allow, and what do they wait for?
One machine cannot say: it has no network between the leaves, no machine that is slower than the rest, and no room for the rows. A smaller cluster asks fewer leaves, so it hides the wait for the slowest.

A second run asks whether the work since then, on the engine, the commits and the routing, lets these machines hold 6,000 searches and 25,000 transactions per second, and what the four faults and an overload cost at that rate.
That work was measured on one machine, where a round trip is free and no host starves a node. So this too takes all 40 nodes, 3 stores and 3 drivers.

## The answer

**The target was missed again.** Offered both rates, the cluster served 4,122 searches and about 15,000 commits per second. Beside 12,000 transactions, the most that it served was 6,388 searches per second, at a p99 of 397 ms.
Only 1,000 searches per second met the limit of 100 ms, and no step met the 25 ms for commits. Commits wait for the network. Searches are short of CPU, since each still asks 21 leaves at the peak. No answer was wrong.

This is one run of `2d8d939c`, with default settings, LTO and profile-guided optimisation. **The profile was older than the code.** It was trained on `02f657c3`, so the functions that have changed since had none.
There were 60 shards in three copies on 40 nodes and 3 stores of 8 cores and 32 GiB, and 3 drivers of 4 cores. The stores' unchanged rows were computed, and they got the three machines that were fastest in a probe of 8 s.
All were virtual machines with AVX-512, whose network goes through tunnels that use their own cores. Under load, hosts stole 0.8 to 1.2 cores from the mean node, and up to 5.5 from the worst.

## The table

The last two rows are from the hold at the target, of 120 s. Shares are of a machine's 8 cores, from `/proc/stat`. *Computing* is user time, *sending* is all time in the kernel, and *disk* is idle time with I/O pending.
The limits were counted [as in the first run](#how-the-limits-were-counted), from this run's CPU times and pings.

| phase | took | the limit | half; 90%; the last | computing; sending; disk; stolen; idle, % | waiting for | why the last were last |
|---|---|---|---|---|---|---|
| scanning and indexing | 947 s | 710 s | 947 s for all | nodes: 35; 10; 2; 9; 44. Leading store: 55; 13; 0; 9; 21 | Nodes wait for the store's one scan. | There is no tail, since all end with that scan's commit. |
| the merges after it | 299 s | 66 s | 197; 254; 299 s | 20; 5; 1; 4; 72, up to the 90% | A free slot: merges may use a third of the cores. | Probably more work. As the build ended, the median node had 206 segments and the worst 725. The last few finished under load. |
| searches, at the most that was served | 6,388 per second, at 37 ms of the nodes' CPU each | 7.5 ms each, or 37,000 per second | Nodes' mean time to serve a leaf request: 14; 42; 57 ms | nodes: 52; 20; 0; 11; 15 | A core: 17 ms of a leaf request's 35. | More work. Five of the seven longest queues were at one of the three starved nodes or at their neighbours, and a queue no longer follows stolen time (r = 0.18). |
| a search | p50 63 ms, p99 197 ms | 13; 33 ms on the idle network. 30; 85 on the loaded one. | Nodes' mean time to serve a leaf request: 4.3; 7.2; 13 ms | nodes: 35; 17; 1; 12; 34 | Of a mean of 62 ms at the root, 22 for the snapshot, and 40 for the slowest of 20 leaves and the root's work. The mean leaf takes 13.3: transit 8.7, queue 2.4, execution 1.6, catching up 0.6. | Slower machines. The three longest queues were at nodes that lost 1.9 to 2.8 cores. |
| a transaction | p50 8.9 s, p99 17 s, nearly all in the drivers' queue. Its commit: 42; 110 ms. | 10; 40 ms on the idle network. 25; 95 on the loaded one. | One store orders all commits. | leading store: 28; 26; 1; 14; 28 | Of a mean commit of 45 ms, 17 for the shards, 16 for the log, and 10 for the second confirmation. An fsync takes about 1. | Waiting for others: all 1,000 sessions were busy. |

## Every step

| offered: searches; transactions per second | for, s | searches served | failed | search p50; p99, ms | commits | transaction p50; p99, ms | |
|---|---:|---:|---:|---|---:|---|---|
| 2,000; 6,000 | 20 | 1,966 | 1.1% | 48; 1,114 | 5,886 | 45; 133 | cold |
| 4,000; 12,000 | 40 | 3,960 | 1.0% | 91; 295 | 11,628 | 1,704; 8,323 | the leading store loses 2.6 cores |
| 6,000; 12,000 | 70 | 5,895 | 1.8% | 108; 352 | 11,776 | 54; 3,375* | |
| **6,000; 25,000** | 30 | 4,569 | 24% | 75; 332 | 18,510† | 7,406; 15,467 | |
| 6,000; 16,000 | 60 | 5,849 | 2.4% | 143; 401 | 15,647† | 1,786; 7,275 | |
| 7,000; 12,000 | 40 | **6,388** | 8.7% | 172; 397 | 11,752 | 53; 3,768* | |
| 8,500; 12,000 | 30 | 6,339 | 26% | 186; 377 | 11,756 | 57; 3,736* | |
| **6,000; 25,000** | 120 | 4,122 | 31% | 63; 197 | 16,318† | 8,913; 17,039 | 34% of transactions were dropped |
| 13,000; 12,000 | 40 | 5,529 | 57% | 219; 4,981 | 11,522 | 86; 11,403 | twice the peak |
| 6,000; 12,000 | 370 | 5,648 | 5.9% | 162; 1,262 | 11,761 | 62; 1,147 | four faults |
| 1,000; 1,000 | 25 | 1,002 | 0 | 28; **93** | 974 | 26; 70 | a replaced node is still copying, in this step and the next two |
| 2,500; 14,000 | 30 | 2,495 | 0 | 40; 110 | **13,711** | 47; 110 | |
| 5,000; 14,000 | 45 | 4,990 | 0.3% | 68; 311 | 13,709 | 56; 139 | |
| 4,000; 12,000 | 190 | 4,005 | 249 | 57; 1,180 | 11,753 | 58; 1,950 | three faults. In the 55 s before them none failed, and a typical second's p99s were 107 and 99 ms. |

\* A driver that ends a step with a backlog begins the next one late, and then runs into the pause in which nobody may commit. In these steps a typical second's p99 was 119, 203 and 174 ms.

† These include the backlog, which was committed after the step. The store's own rates were 13,700, 15,025 and 15,019 per second. So **14,000 is the most that did not queue**, and even 12,000 queued while the store was starved.

As before, a driver has one backlog for both kinds of request. In the long hold the nodes refused almost nothing, and the drivers dropped the searches that failed.
In the overload the first driver fell behind, and 1% of all requests began over 2.1 s late. The three drivers saw a p99 of 6,445, 983 and 456 ms. After 14 s a typical second's p99 was 418 ms, but the share that was served stayed at 86 to 87% of the peak.

None of 720 checked answers was wrong, nor any of 1,091 sellers' totals and 16,864 searches for a commit just acknowledged. The judge skipped 240 samples that a commit may have overlapped.
The report stayed pinned through both losses of the leading store. It took 3.5 s at the median and 9.5 at worst. A seller's search took 88 ms, with a p99 of 360. Health turned yellow seven times with no fault.

## Faults

All were beside 12,000 transactions per second. At 6,000 searches the cluster was at 94% of its peak, and failed 680 searches in ten seconds with no fault, so we repeated three of the faults at 4,000.

| fault | searches per second | failed in 10 s | search p99 in 10 s, ms | slowest commit in 10 s, ms | green after, s |
|---|---:|---:|---:|---:|---:|
| a node is cut off for 15 s | 6,000 | 4,145 | 446 | 295 | 16 |
| | 4,000 | 249 | 397 | 1,524 | 16 |
| a node is killed without closing its connections, and started after 12 s | 6,000 | 915 | 389 | 197 | 19 |
| | 4,000 | 0 | 125 | 162 | 16 |
| a machine is destroyed, and an empty one starts after 75 s | 6,000 | 5,397 | 340 | 1,212 | 334 |
| the leading store is killed, and started after 12 s | 6,000 | 12,242 | 2,949 | 1,606 | 24 |
| | 4,000 | 0 | 2,654 | 1,524 | 37 |

The limits on the pause of commits and on a node's p99 were met. **Searches failed, where none may, and the p99 after the store's death was over its limit of 2 s.** Each death of the store paused commits for 1.2 s, and aborted the 999 sessions' transactions.
Two things are unexplained. Commits queued for 22 s, by up to 2.2 s, as the second killed store came back. And health was red for a second while the empty node copied, because a shard had no leader.

## Against the first run

The machines, the code and the compiler's settings all differ, so no gain here can be assigned to one change. The first run's hosts stole more.

| | first | second |
|---|---:|---:|
| the build; the merges, s | 1,059; 730 | 947; 299 |
| the most searches per second; transactions beside them | 5,358; 6,000 | 6,388; 12,000 |
| the nodes' CPU per search then; the engine's part, ms | 43; 28 to 31 | 37; 23 |
| leaf requests per search, at 1,000 per second; at the peak | 16.0; 20.6 | 16.5; 21.0 |
| search p99 at 1,000 per second; in the hold, ms | 154; 492 | 93; 197 |
| the store's commits per second in the hold | 10,169 | 15,019 |
| a commit then; a ping from the store, mean ms | 70; 9.3 | 45; 8.4 |
| the report: median; worst, s | 5.8; 17.2 | 3.5; 9.5 |

Three of the new rules were seen at work. Starved nodes stopped being roots: at the peak the two worst were the root of no searches, against a median of 238 per second. In the overload, 5,603 of 22,531 attempts per second took a snapshot, and 5,584 were answered.
The leading store kept leading through the build, with no help from us, and handed over during the merges, when its host stole 71% of its time.

## What stands in the way

1. **A commit takes as long as five pings, so 1,000 sessions carry 15,000 per second.** The store had 2.2 cores idle. At the limit, whose mean is 30 ms, they would carry 33,000. [Fewer trips need a redesign](waits-of-a-commit.md#not-done). A p99 of 25 ms is below what even the idle network allows.
2. **A search still asks 21 leaves at the peak, and 16.5 at a sixth of it.** [The model](starved-nodes.md#figures) gave 16 to 19, and the new routing saved none here. Hedges are only 0.2 to 0.3 of that. Fourteen leaves would save a third of the 12 ms that request threads and the tunnel take for each search.
3. **The engine takes 23 ms of CPU per search**, which alone is the whole budget at 12,000 per second. That is 1.1 ms for a leaf request at a hit rate of 74%, and it hardly fell as the rate reached 81%. The profile is still flat.
4. **The cluster refuses searches with 15% of its cores idle.** A starved node's work goes to its few neighbours, whose queues then reach 35 to 50 ms. Of 1,130 logged searches of over 500 ms near the peak, the largest wait was a leaf's queue for 64%, and its execution for 21%.
5. **A snapshot takes 2.6 round trips**, or 22 ms, which is now 36% of a search in the hold.
6. **The backlog after an election takes four seconds to serve**, even at 63% of the peak. Searches wait 1.2 s for a store, and the slowest then took 4 s.

## What was not done

- The holds at the target lasted 30 and 120 s, since commits plainly queued. No step was repeated, and the caches were not full until the faults.
- The limit on latency is drawn from pings. No bare program made a commit's trips.
- We ended the build's stage 254 s into the merges, and wrote its record and took the pin ourselves.
- `packaging/build-program` failed on a machine with a load of 60 to 95. In four tries of four, the instrumented node's shard made no progress for 10 s while it indexed, and the database gave up. So we ran its steps by hand, and added a run of 100,000 rows for one node.

The judge's figures are the line with seed 8420531 in [`full.jsonl`](../bench/results/full.jsonl). [`full-2d8d939c`](../bench/results/full-2d8d939c) has each second, each step's stages and machines, what each driver saw, the faults' times and the build.
The replaced node is missing from the machines' figures after its loss.

## The first run

**The target was missed, and no rate met either limit on p99**, not even 200 searches and 200 transactions per second. The most that was served was 5,358 searches per second in one step, and about 12,500 commits in another.
Commits mostly wait, for seven round trips where two would do. Searches are short of CPU, and their tail comes from the few machines that their hosts starve. Disks hardly matter.

This is one run of `00635b1a`, **built without LTO**, with default settings. It predates [the summaries](summaries.md) and [the direct confirmations](cost-of-confirmations.md), which the second run had.
There were 60 shards in three copies on 40 nodes and 3 stores of 8 cores and 32 GiB, and 3 drivers of 4 cores. The stores' unchanged rows were computed. All were virtual machines (AMD EPYC with AVX-512), whose network goes through tunnels that use their own cores.
Under load, hosts stole 1.0 to 1.5 cores from the mean node and over 5 from the worst. The stores got three of the machines that were quietest at the start. [The run before](full-size-with-defaults.md) had other machines and other code, so the two do not show a change in either.

### Its table

The last two rows are from the second hold at the target, of 120 s. Shares are of a machine's 8 cores, from `/proc/stat`. *Computing* is user time. *Sending* is all time in the kernel, which is mostly sockets, the tunnel and waking threads. *Disk* is idle time with I/O pending.

| phase | took | the limit | half; 90%; the last | computing; sending; disk; stolen; idle, % | waiting for | why the last were last |
|---|---|---|---|---|---|---|
| scanning and indexing | 1,059 s | 830 s | 1,059 s for all | nodes: 42; 10; 1; 11; 35. Leading store: 62; 12; 0; 5; 20 | Nodes wait for the store's one scan. | There is no tail, since all end with that scan's commit. |
| the merges after it | about 730 s | 105 s | 287; 386; about 730 s | 18; 5; 0; 6; 72, over the first 440 s | A free slot: merges may use a third of the cores. | More work. Hosts had starved the last two during the build, so they began with 1,009 and 441 segments, and the median node with about 250. They finished under load. |
| searches, at the most that was served | 5,358 per second, at 43 ms of the nodes' CPU each | 7.5 ms each, or 37,000 per second | Nodes' mean time to serve a leaf request: 19; 63; 146 ms | nodes: 55; 18; 0; 13; 15 | A core: 19 ms of a leaf request's 41. | Slower machines. A node's queue follows its stolen time (r = 0.89). |
| a search | p50 81 ms, p99 492 ms | 16; 60 ms on the idle network. 51; 135 on the loaded one. | Nodes' mean time to serve a leaf request: 4.6; 21; 58 ms | nodes: 35; 15; 1; 17; 33 | Of a mean of 87 ms at the root, 26 for the snapshot, and 61 for the slowest of 19 leaves and the root's work. The mean leaf takes 17: transit 10.7, queue 3.1, execution 2.2, catching up 0.9. | Slower machines. Of 1,466 searches of over 500 ms, 89% waited for five nodes that lost 3 to 5 cores each. In 74% the largest wait was that leaf's queue. |
| a transaction | p50 13.6 s, p99 19.4 s, nearly all in the drivers' queue. Its commit: 69; 126 ms. | 11; 38 ms on the idle network. 31; 129 on the loaded one. | One store orders all commits. | leading store: 33; 26; 1; 10; 28 | Of a mean commit of 70 ms, 19 for the shards, 18 for the log, and 33 in no stage. An fsync takes 1.1 to 1.4. | Waiting for others: all 1,000 sessions were busy. The median commit is slow, and its p99 is under twice that. |

#### How the limits were counted

- **The build and the merges:** the CPU time that was measured, over the cores that were not stolen. For the build that is the leading store's, and the nodes' would allow 630 s. These are limits for today's work, and less work is possible: a node wrote 78 GB to keep 15.
- **A search's CPU:** 2.6 ms for the engine, and 4.9 ms for messages, over 280 cores that were not stolen. The first is an earlier **estimate** of the memory accesses of a warm leaf, 85 µs for 66 M rows.
  The second was measured earlier on such machines, with a bare program that sent the messages of 13 leaves and of the commits. That program held 12,000 searches per second with leaves of 500 µs, and was unsteady at 24,000. So 37,000 is a ceiling, and not a forecast.
- **Latency:** every machine sent ten ICMP pings per second to random others, and we drew sums from those round trips. A search is one from a driver, one from the leading store, the slowest of 14 between nodes, and 0.2 ms of work. Hedging could beat its p99.
  A transaction is one from a driver, or four to six for a checkout, two from the store, and two fsyncs. Between nodes a ping's p50 and p99 were 3.0 and 15 ms when idle, and 4.8 and 52 in the hold.

The cluster's own percentiles are interpolated within buckets that double. Its stages include the searches that were refused.

### Its steps

| offered: searches; transactions per second | for, s | searches served | failed | search p50; p99, ms | commits | transaction p50; p99, ms | |
|---|---:|---:|---:|---|---:|---|---|
| 1,000; 3,000 | 15 | 1,003 | 0 | 49; 287 | 2,913 | 49; 3,867* | cold |
| 3,000; 12,000 | 30 | 2,991 | 0.4% | 87; 623 | 11,753 | 434; 1,901 | |
| flat out; 12,000 | 45 | 3,680 | 0 | 139; 438 | 11,768 | 123; 7,275 | one driver lost 2.3 of its 4 cores |
| **6,000; 25,000** | 180 | 3,256 | 46% | 86; 492 | 13,246 | 11,797; 15,467 | 46% of transactions were dropped |
| flat out; 6,000 | 140 | 4,454 | 0 | 116; 352 | 5,880 | 101; 2,490* | the leading store loses 2 cores |
| flat out; 6,000 | 30 | 4,063 | 0 | 130; 344 | 5,878 | 1,065; 3,998 | it loses 3.1 |
| 6,000; 6,000 | 60 | **5,358** | 10% | 240; 623 | 5,880 | 2,654; 6,029 | it loses 3.1 |
| 2,000; 6,000 | 60 | 2,003 | 0 | 53; 211 | 5,873 | 62; 2,589 | it loses 3 for the first 15 s |
| 1,000; 1,000 | 60 | 1,002 | 0 | 43; 154 | 979 | 50; 182* | |
| 200; 200 | 40 | 203 | 0 | 38; 121 | 197 | 44; 122 | it loses 2.2 |
| flat out; 6,000 | 25 | 4,072 | 0 | 118; 438 | 5,867 | 68; 164 | |
| 9,000; 6,000 | 30 | 4,743 | 47% | 256; 713 | 5,872 | 92; 332 | overload |
| **6,000; 25,000** | 120 | 2,969 | 51% | 81; 492 | 11,434 | 13,632; 19,399 | 53% of transactions were dropped |

\* We started the first two rounds with too little notice, so their steps ran into the pause that follows, in which nobody may commit. In these three steps a typical second's p99 was 92, 264 and 100 ms.

**The holds say little about searches.** A driver has one backlog for both kinds of request, so once commits queue it drops searches too. The nodes refused only about 300 per second then.
Commits that waited in that backlog count for their step, so the store's own rates were lower: 12,459 and 10,169 per second.
**Flat out is not the peak here.** It is 576 clients that each wait for an answer, so at 120 ms it cannot pass 4,800. The overload was twice the best such step, and 1.7 times the most that was served. It served 89% of the latter.

None of 687 checked answers was wrong, nor any of 804 sellers' totals and 11,292 searches for a commit just acknowledged. The judge skipped 192 samples that a commit may have overlapped.
Over the whole run the report took 5.8 s at the median and 17.2 at worst, and a seller's search 96 ms with a p99 of 284. Health turned yellow seven times with no fault. The drivers were starved too, and began 1% of the last two steps' requests over 22 ms late.

### What stood in the way

In order of what each costs the target.

1. **A commit takes seven round trips, so 25,000 per second cannot be reached.** It took 70 ms where a ping from the store took 9.3. With the clients' own trips that is 88 ms, and 1,000 sessions then carry 11,300 per second, with 2.2 of the store's cores idle.
   The 33 ms in no stage are, by the code, the epoch's confirmations. Without them the sessions would carry 18,000. At the limit, whose mean is 39 ms, they would carry 25,600. So the target needs the shards and the log to take one trip each, where each takes two.
   A p99 of 25 ms is below what even the idle network allows.
2. **Starved nodes set the tail of searches.** Steering gave the five worst 170 to 970 leaf requests per second, against a median of 1,470, and 89% of the slowest searches still waited for them. Each was the root of as many searches as any other node.
   With the mean node a third idle, its queue's p50 was 0.2 ms and its p99 64. There was one hedge for every three searches.
3. **The engine takes 1.3 to 1.6 ms of CPU for a leaf request, and a search makes 19 to 21.** That is 28 to 31 ms per search, at a hit rate of 76 to 79%. For 12,000 per second, the whole search may take 23 ms with no core idle.
   Cold, a leaf took 4.7 ms. The profile is as flat as before.
4. **The rest of a search takes 15 ms of CPU.** Threads for requests take 7.5 ms, or 0.35 ms for each leaf request with the root's work included. The tunnel and the kernel's workers take 5.8, and replicas and Raft 2.
   Fourteen leaves would save about a third of the first two. Threads for requests also waited for a core 1.7 times as long as they ran.
5. **A starved store keeps leading.** For two minutes the leader lost 3.1 cores while one follower lost 0.06. A commit then took 130 ms and a snapshot 57, and even 6,000 transactions per second queued.
   Only nodes call `stolen_time::watch`, so a store always reports that nothing is stolen.
6. **A snapshot takes 2.8 round trips**, or 26 ms, which is 30% of a search. At 200 searches per second it still took 12 ms.
7. **Overload no longer collapsed, but its p99 was 713 ms against a limit of 500.** A search is refused only after it has its snapshot: 14,800 per second waited for one, and 4,600 were answered. This overload was milder than that of the run before.

### The machines' memory

An earlier measurement, whose record is lost, gave 600 to 800 ns for a dependent random load, which would have explained why a leaf costs twice as much here as on one machine. **That did not repeat.** We ran the same program on all 43 idle machines, with 8 threads and huge pages.

| | best | median | 90% | worst |
|---|---:|---:|---:|---:|
| a dependent load within 4 GiB, ns | 231 | 311 | 373 | 627 |
| a prefetched line, 64 lines apart on average, ns | 8.8 | 14 | 19 | 32 |
| sequential reads with AVX2, GB/s per core | 31 | 11 | | 5.9 |

The one machine had 280 to 350 ns, and 4 to 8 ns for a prefetched line. One later run with a single thread did give 701 ns, on a machine that had given 274. We did not measure beside the load, and the machines have no hardware counters.
Nodes that lost under half a core took 1.2 to 1.5 ms for a leaf request, so stolen time is not the explanation either. The gap is still unexplained, and the lack of LTO is part of this run's figure.

### What went wrong, and what was not done

- **The first build failed after 51 s.** The leading store's host stole up to 4.6 cores for 15 s, its probes slowed to 40 ms, and it handed over. That ended the session, and with it the build. A build cannot resume, so at this size one bad moment can cost twenty minutes.
  For the second build we delayed the other two stores' packets by 100 ms, so that neither would look fitter. The delay was lifted before the merges. It must begin after the build has connected, since the driver's probe of a store allows only 100 ms.
- We did not wait for the last two nodes' merges. We took the report's pin and wrote the build's record ourselves, so `merge_seconds` in the results is the 440 s until then.
- The holds lasted 180 and 120 s, not 20 minutes. No fault was injected.

The judge's figures are the line with seed 7310467 in [`full.jsonl`](../bench/results/full.jsonl). [`full-00635b1a`](../bench/results/full-00635b1a) has each second, each step's stages and machines, the memory's figures, and both builds.
They come from samples, 3 s apart, of `/proc` and of every node's metrics. Threads that lived for less than that are missing from the build's figures by thread.
