# Where the time goes at full size

## The question

At 2 billion rows on 40 nodes, how far are a search, a commit and the build from what the machines allow, and what do they wait for?
One machine cannot say: it has no network between the leaves, no machine that is slower than the rest, and no room for the rows. A smaller cluster asks fewer leaves, so it hides the wait for the slowest.

A second run asks whether the work since then, on the engine, the commits and the routing, lets these machines hold 6,000 searches and 25,000 transactions per second, and what the four faults and an overload cost at that rate.
That work was measured on one machine, where a round trip is free and no host starves a node. So this too takes all 40 nodes, 3 stores and 3 drivers.

## The answer

**The target was missed, and no rate met either limit on p99**, not even 200 searches and 200 transactions per second. The most that was served was 5,358 searches per second in one step, and about 12,500 commits in another.
Commits mostly wait, for seven round trips where two would do. Searches are short of CPU, and their tail comes from the few machines that their hosts starve. Disks hardly matter.

This is one run of `00635b1a`, **built without LTO**, with default settings. It predates [the summaries](summaries.md) and [the direct confirmations](cost-of-confirmations.md), which have not run at this size.
There were 60 shards in three copies on 40 nodes and 3 stores of 8 cores and 32 GiB, and 3 drivers of 4 cores. The stores' unchanged rows were computed. All were virtual machines (AMD EPYC with AVX-512), whose network goes through tunnels that use their own cores.
Under load, hosts stole 1.0 to 1.5 cores from the mean node and over 5 from the worst. The stores got three of the machines that were quietest at the start. [The last run](full-size-with-defaults.md) had other machines and other code, so the two do not show a change in either.

## The table

The last two rows are from the second hold at the target, of 120 s. Shares are of a machine's 8 cores, from `/proc/stat`. *Computing* is user time. *Sending* is all time in the kernel, which is mostly sockets, the tunnel and waking threads. *Disk* is idle time with I/O pending.

| phase | took | the limit | half; 90%; the last | computing; sending; disk; stolen; idle, % | waiting for | why the last were last |
|---|---|---|---|---|---|---|
| scanning and indexing | 1,059 s | 830 s | 1,059 s for all | nodes: 42; 10; 1; 11; 35. Leading store: 62; 12; 0; 5; 20 | Nodes wait for the store's one scan. | There is no tail, since all end with that scan's commit. |
| the merges after it | about 730 s | 105 s | 287; 386; about 730 s | 18; 5; 0; 6; 72, over the first 440 s | A free slot: merges may use a third of the cores. | More work. Hosts had starved the last two during the build, so they began with 1,009 and 441 segments, and the median node with about 250. They finished under load. |
| searches, at the most that was served | 5,358 per second, at 43 ms of the nodes' CPU each | 7.5 ms each, or 37,000 per second | Nodes' mean time to serve a leaf request: 19; 63; 146 ms | nodes: 55; 18; 0; 13; 15 | A core: 19 ms of a leaf request's 41. | Slower machines. A node's queue follows its stolen time (r = 0.89). |
| a search | p50 81 ms, p99 492 ms | 16; 60 ms on the idle network. 51; 135 on the loaded one. | Nodes' mean time to serve a leaf request: 4.6; 21; 58 ms | nodes: 35; 15; 1; 17; 33 | Of a mean of 87 ms at the root, 26 for the snapshot, and 61 for the slowest of 19 leaves and the root's work. The mean leaf takes 17: transit 10.7, queue 3.1, execution 2.2, catching up 0.9. | Slower machines. Of 1,466 searches of over 500 ms, 89% waited for five nodes that lost 3 to 5 cores each. In 74% the largest wait was that leaf's queue. |
| a transaction | p50 13.6 s, p99 19.4 s, nearly all in the drivers' queue. Its commit: 69; 126 ms. | 11; 38 ms on the idle network. 31; 129 on the loaded one. | One store orders all commits. | leading store: 33; 26; 1; 10; 28 | Of a mean commit of 70 ms, 19 for the shards, 18 for the log, and 33 in no stage. An fsync takes 1.1 to 1.4. | Waiting for others: all 1,000 sessions were busy. The median commit is slow, and its p99 is under twice that. |

### How the limits were counted

- **The build and the merges:** the CPU time that was measured, over the cores that were not stolen. For the build that is the leading store's, and the nodes' would allow 630 s. These are limits for today's work, and less work is possible: a node wrote 78 GB to keep 15.
- **A search's CPU:** 2.6 ms for the engine, and 4.9 ms for messages, over 280 cores that were not stolen. The first is an earlier **estimate** of the memory accesses of a warm leaf, 85 µs for 66 M rows.
  The second was measured earlier on such machines, with a bare program that sent the messages of 13 leaves and of the commits. That program held 12,000 searches per second with leaves of 500 µs, and was unsteady at 24,000. So 37,000 is a ceiling, and not a forecast.
- **Latency:** every machine sent ten ICMP pings per second to random others, and we drew sums from those round trips. A search is one from a driver, one from the leading store, the slowest of 14 between nodes, and 0.2 ms of work. Hedging could beat its p99.
  A transaction is one from a driver, or four to six for a checkout, two from the store, and two fsyncs. Between nodes a ping's p50 and p99 were 3.0 and 15 ms when idle, and 4.8 and 52 in the hold.

The cluster's own percentiles are interpolated within buckets that double. Its stages include the searches that were refused.

## Every step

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

## What stands in the way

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
7. **Overload no longer collapsed, but its p99 was 713 ms against a limit of 500.** A search is refused only after it has its snapshot: 14,800 per second waited for one, and 4,600 were answered. This overload was milder than the last run's.

## The machines' memory

An earlier measurement, whose record is lost, gave 600 to 800 ns for a dependent random load, which would have explained why a leaf costs twice as much here as on one machine. **That did not repeat.** We ran the same program on all 43 idle machines, with 8 threads and huge pages.

| | best | median | 90% | worst |
|---|---:|---:|---:|---:|
| a dependent load within 4 GiB, ns | 231 | 311 | 373 | 627 |
| a prefetched line, 64 lines apart on average, ns | 8.8 | 14 | 19 | 32 |
| sequential reads with AVX2, GB/s per core | 31 | 11 | | 5.9 |

The one machine had 280 to 350 ns, and 4 to 8 ns for a prefetched line. One later run with a single thread did give 701 ns, on a machine that had given 274. We did not measure beside the load, and the machines have no hardware counters.
Nodes that lost under half a core took 1.2 to 1.5 ms for a leaf request, so stolen time is not the explanation either. The gap is still unexplained, and the lack of LTO is part of this run's figure.

## What went wrong, and what was not done

- **The first build failed after 51 s.** The leading store's host stole up to 4.6 cores for 15 s, its probes slowed to 40 ms, and it handed over. That ended the session, and with it the build. A build cannot resume, so at this size one bad moment can cost twenty minutes.
  For the second build we delayed the other two stores' packets by 100 ms, so that neither would look fitter. The delay was lifted before the merges. It must begin after the build has connected, since the driver's probe of a store allows only 100 ms.
- We did not wait for the last two nodes' merges. We took the report's pin and wrote the build's record ourselves, so `merge_seconds` in the results is the 440 s until then.
- The holds lasted 180 and 120 s, not 20 minutes. No fault was injected.

The judge's figures are the line with seed 7310467 in [`full.jsonl`](../bench/results/full.jsonl). [`full-00635b1a`](../bench/results/full-00635b1a) has each second, each step's stages and machines, the memory's figures, and both builds.
They come from samples, 3 s apart, of `/proc` and of every node's metrics. Threads that lived for less than that are missing from the build's figures by thread.
