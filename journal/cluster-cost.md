# What a search costs a cluster

## The problem

At 2 billion rows on 40 nodes, a search took 45 ms of all the nodes' CPU, and the target needs under 25. A node alone spent 0.6 to 0.8 ms for each 50 M rows,
and among others 1.2 to 1.3. We put the difference down to the fan-out: messages, wake-ups and the second round.

## How it was measured

`bench/run full` on 10 virtual machines of 8 cores, with 500 M rows in 15 shards and three copies, one store, and 6,250 transactions per second. A node then holds
150 M rows and takes the same writes as at full size. A search asks 4 nodes and not 14, so the root's part is understated. The machines were slower than on the day of
[the earlier runs](full-size.md), and uneven: the host took up to a third of some nodes' time. So compare these figures only with each other. Each is from one run.

## The profile was not what we expected

This is one node at commit 7927e99, flat out, as shares of its process's CPU.

| | share |
|---|---|
| the threads that search | 84% |
| of which: a loop that we take to be the sellers' facet, in a hash table | about 20% |
| running postings past the view's bitmap | 12% |
| the kernel clearing pages that the allocator had just given back | 6% |
| the threads for HTTP, messages, Raft's traffic and merging at the root | 10% |

So the fan-out was a tenth. The rest of the gap came from size. A node in a cluster holds three times the rows of a node alone, and searches a different third
of them each time. Its views' bitmaps take 19 MB, and nothing stays in the processor's cache. Its result cache has to serve three times the rows, too.

## What we changed

- **[One round](one-round.md)**, not 1.8.
- **A popular word's matches are not listed.** A cached search still decoded the word's postings, ran them past the view, and compared them with the cached set. Now the
  cache keeps the word's *hidden* docs in each segment, and updates them from the view's log of changes (`search/matching/census.rs`). That gives the count of matches, and
  the difference from the cached aggregations. The best hits were cached already. The cost follows the writes, and the matches are listed only if something asks for them.
- **Prefetching for the postings that are still run past the view.** In that loop, where a doc is stored depends on all the docs before it, and the cache misses did not
  overlap. In a test program on one of the machines, docs that lay 128, 512 and 4,096 apart took 6.1, 14 and 35 ns each, and with prefetching 3.9, 7.1 and 14. The same idea gained nothing
  for gathering from columns, which lie in huge pages.
- **A busy process keeps its free pages** for 30 s. It had given them all back about once per second.
- **The caches get an eighth of the machine's memory,** not a 32nd. At 1 GiB they were full within a minute and a half.
- **Cached counts are renewed** when their corrections have added up to a recount. Before, a popular query was corrected for every write since its entry was made.
- **Slices of 8 ms** on a node of 8 cores, not 2. See below.
- **Requests and replies are written by the task that has them,** which saves waking the connection's task.

## Figures

The later commit also has the new aggregation engine, which mended the sellers' facet, and faster matching and sorting. So not all of this gain is from the changes above.
It was built with timers and switches for the comparisons further down. Nodes were restarted, warmed flat out for 70 s, and then measured for 40 s.

| flat out | 7927e99 | 22c409d |
|---|---|---|
| searches per second | 2,685 | 4,982 |
| p50; p99, ms | 63; 197 | 36; 84 |
| all nodes' CPU per search, writes included, ms | 19.4 | 9.2 |
| requests to leaves per search | 6.7 | 4.0 |
| aggregations answered from the cache | 48% | 62% |

The earlier CPU and hit rate were read towards the end of the warming. At the later commit, the cluster then held 4,200 searches per second for four minutes at a p99 of 64 ms, with a hit rate of 73% at the end, when the
caches were nearly full. Flat out it then served 5,378. At 3,600 per second one node was paused for 8 s, and later another was killed. No search failed, and p99 over those 70 s was 101 ms. None of the 265 answers that were judged was wrong.

If 40 nodes gain in the same proportion, a search there costs about 22 ms. That is a projection.

What single changes gave:

| change | compared how | gain |
|---|---|---|
| unlisted matches, kept pages and direct writes, together | switched off for one run | 2,974 searches per second without, and 3,486 and 3,687 with |
| prefetching | switched off on one node | that loop took 15% of the search threads' time without, and 12% with. The test program had promised more. |
| renewing cached counts | switched off on one node, after five minutes | **none.** Corrections fell from 11.5% of the engine's time to 10%, but full counts rose from 10% to 13%. |
| one round; the larger cache | not measured alone on these machines | |

Most corrections are for the matches in small segments, which a renewal cannot save. We had valued a correction at three docs of a recount, and now value it at one, which we have not measured. We kept the rule because
the corrections that it does save grow without it for hours.

What is left, at 4,200 per second: finding matches and counting words take over two fifths of the engine's time, much of it for words that are too rare to be cached, in some 40 segments per leaf. The slowest searches are those for any of several
words. They are 2% of the mix and 15% of the engine's time.

## Why nodes used 5 of their 8 cores

Flat out, every permit to run was taken, and yet the machine was a fifth idle. In three seconds a node's search threads ran for 17 s and waited for a core for 10. These
machines' kernel prefers to pack threads onto cores that are already awake, and waking an idle virtual core is slow. A heavy search gave way every 2 ms, and each hand-over paid for that.
The host's steal time, the tunnels and the closed loop's own latency account for more of the rest. We restarted the nodes with each setting, warmed them for 50 s, and measured 24 s flat out.

| setting | searches per second | p99, ms |
|---|---|---|
| slices of 2 ms, 8 searches at once | 3,687 | 127 |
| 12 searches at once | 3,968 | 135 |
| 12 at once, and 2 threads for requests in place of 8 | 3,915 | 142 |
| slices of 8 ms, 12 at once | 4,186 | 143 |
| **slices of 8 ms**, 8 at once, and 2 threads for requests | **4,206** | **117** |
| slices of 2 ms, and a quarter of the weight on load in choosing replicas | 3,619 | 126 |
| slices of 2 ms, with popular words listed as before, free pages given back, and no direct writes | 2,974 | 159 |

We kept only the longer slices. Running more searches than cores adds nothing to them, and lengthens the tail. The number of threads for requests made no difference. Less weight on load
raised the hit rate by a few points, but left more work on the slow machines. Each setting was a changed constant, so none has a commit of its own.

## Not built

**One message for many searches.** At the target a root sends 2,100 requests per second, spread over 39 connections. That is one every 19 ms on each, so a batch of two would cost more
latency than the whole search. It would pay only if a few nodes were the roots of all searches.

**Replying from the search's own thread,** and parsing a request only once. By the profile, each would save under 2%.

**A summary of each view,** with one bit for every 64 docs that are all visible. After twenty minutes of writes a third of such words have a hidden doc, and more later, so it would fade.

## Nearby replicas, and the routing column

Nodes ping each other in turn, and the shortest of the last four round trips is added to the wait that is expected of a replica (`node/search/distances.rs`). The rule that already steps
round a long queue then steps round a distant site. We chose that over `--zone`, because zones that are a millisecond apart should share the work.
When we delayed two of the ten nodes by 30 ms, one search in five at another node took over 25 ms for the first seven seconds. After that none of 1,000 did. That was without writes, and
we have not repeated the test with two whole sites.

A search that requires values of the routing column visits only their shards, unless it scores words or lists every value of a field (`node/search/pruning.rs`). Larkspur is routed by its
key, so this is tested but not measured.

## Waking searches on free cores

Longer slices had hidden only part of the kernel's packing. A search with 7 ms of work could take 80, and a saturated node was still 18% idle. So the scheduler now has threads of its own, and says where each may wake.
We compared the ways on another cluster like the one above, whose machines were nearly twice as fast. The setting was switched while the nodes ran, and each figure is from 24 s.

| where a search thread wakes | flat out, searches per second | the machines' busy cores | p99 at 5,000 per second, ms | p99 at 9,000, ms |
|---|---|---|---|---|
| where the kernel likes | 9,187 | 5.9 | 23 | 60 |
| each permit to run is a core, and the thread is pinned to it | 10,344 | 6.7 | 28 | 32 |
| the same, but pinned only until it runs | 10,196 | 6.5 | 20 | 32 |

The caches were still warming during the first flat-out step, which favours the later ones a little. Pinning for good was worse at a light load, probably because the search cannot leave a core that the network's threads want.
Both ways also assume that the node has its cores to itself. So we kept a third (`priority/spread.rs`): **the thread may wake on any core where no other search is running**, and gets its whole mask back at once.
That leaves the choice to the kernel, and does nothing on an idle node. At 10,500 per second it could not be told from the last row, with a p99 of 127 ms against 126. None of the losers has a commit of its own.

A fixed pool with one thread to a core was not built. A search gives way by putting its thread to sleep, so a fixed pool would need coroutines, and both the memory accounts and the engine's scratch space belong to threads.

**A seller's search** waited mostly for a core. A writer goes to the front of the queue only while it is short, and short meant 10 ms by the clock. Its first view of a large edit takes 1 to 6 ms of CPU, so on a packed core it often lost its place:
one leaf with 6 ms of work took 117. It now keeps its place for 30 ms. The rest is the wait for its own changes to reach the replicas, which was 2 to 12 ms.

## The wait for a snapshot

At full size a search waited 16 to 23 ms for its snapshot. It waits for the node's previous request to end, then for a round trip to the leading store, and within that for one between the stores.
On ten nodes the store is not busy and the wait is 4 ms, so we delayed the leader's packets by 3 ms. Then we tried two changes, for 16 s each, at 6,000 searches per second.

| | wait for the snapshot, ms | then for replicas, ms | search p50; p99, ms |
|---|---|---|---|
| no delay | 4.3 | 0.2 | 10; 27 |
| delayed | 13.3 | 0.1 | 19; 52 |
| a request to the store need not wait for the one before it | 10.8 | 0.1 | 18; 46 |
| the leader does not confirm that it leads (**unsafe**: this only bounds the gain) | 6.6 | 1.1 | 15; 30 |

**We kept neither.** Overlapping requests would nearly double a node's packets to the leading store, and packets are what limits that store. The gain from the confirmation is real, and there are three ways to get it safely:

- *Search at once, and confirm meanwhile.* That needs a second request or reply in each round, so it costs the same packets.
- *A leader's lease.* It would be the first place where an answer depends on a clock.
- *A quorum read.* The node asks the leader for its position and term, and a follower for its term, at the same moment. This takes packets off the leader, and is the one to build.
  The leader must name the voters, since a node may know only some stores, and a follower must keep silent until it has rejoined.

The last is a new argument for freshness, and should not go in without the model check and a review. That seemed too much for 5 ms at the median, so it is not built.
In the [last run](scaling-runs.md#the-present-code-on-ten-nodes) the wait was 7 to 10 ms, and 10 to 19 while the leader's host was busy, so it is now about a third of a typical search.

Searching at the feed's latest position, and checking afterwards that nothing was missed, cannot work under writes. Some commit always comes between.

**The node's own threads** are part of the wait. With one thread for sockets on 8 cores, which was 60% busy at 9,000 searches per second, the snapshot took 6 to 7 ms and the search 21 at the median.
With four it took 5 and 17, for the same CPU. We settled on one to four cores, which we did not compare with those.
