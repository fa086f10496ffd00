# Two billion rows with default settings

## The question

Does the cluster hold the target with default settings, and what limits it? The block cache, the memory budget and the epochs had never run at this size.
Only the full size shows whether 150 M rows fit a node's default memory and its disk, and what a search costs when its leaves are large and far apart.

## The answer

**The target was missed, by far.** Memory and disk were enough, and no answer was wrong. The limits were the nodes' CPU, at the same 28 ms per search as before, and round trips to machines that their hosts starved.

This is one run of `441d8f44`: 60 shards with three copies, on 40 nodes and 3 stores of 8 cores and 32 GiB (virtual, AMD EPYC, with tunnels that use those cores). The stores' unchanged rows were computed.
The only setting was `--slow-search 100ms`. Hosts stole 0.8 of a core from the mean node, and 4.5 from the worst. **We gave the stores three of the quietest machines**, by a probe of 30 s. They did not stay quiet.
The figures are the line with seed 9314 in [`bench/results/full.jsonl`](../bench/results/full.jsonl).

Every step is listed, in order. A search fails if two nodes refuse it, or if the driver drops it because its backlog is full.

| offered: searches; transactions per second | for, s | searches served | failed | search p50; p99, ms | transaction p50; p99, ms | |
|---|---:|---:|---:|---|---|---|
| flat out; 12,000 | 15 | 4,279 | 0 | 113; 541 | 40; 94 | cold |
| flat out; 12,000 | 45 | 5,840 | 0 | 90; 240 | 31; 85 | |
| flat out; 12,000 | 25 | **6,351** | 0 | 81; 234 | 34; 89 | the caches were still filling |
| 6,000; 25,000 | 30 | 6,001 | 0 | 80; 373 | 2,916; 5,505 | the store committed 21,100 per second |
| 6,000; 25,000, pipelined | 25 | 5,912 | 1.9% | 103; 451 | 414; 5,636 | it began with the last step's backlog |
| **6,000; 18,000** | **1,200** | 5,890 | 1.8% | **59; 336** | **65; 9,437** | |
| 6,000; 12,000 | 150 | 5,963 | 0.5% | 79; 348 | 40; 116 | a lost machine is replaced, and copies |
| 4,000; 12,000 | 25 | 3,984 | 0 | 71; 244 | 1,163; 2,196 | two of the store's cores are stolen |
| flat out; 12,000 | 25 | 5,691 | 0 | 90; 274 | 68; 279 | |
| 15,000; 12,000 | 30 | **4,215** | 72% | 893; **4,653** | 73; 260 | overload |
| 6,000; 12,000 | 90 | 5,021 | 16% | 213; 1,638 | 7,143; 9,830 | the leading store is killed, and then a machine destroyed |
| 6,000; 12,000 | 125 | 5,856 | 2.4% | 178; 500 | 1,016; 5,964 | its replacement copies, and another machine has been lost |

None of 789 checked answers was wrong, nor any of 1,883 sellers' totals and 27,609 searches for a commit just acknowledged.

## The twenty minutes

**Commits followed the leading store's host.** In the eleven minutes in which it stole at most 0.4 of a core, a typical second had a median of 31 to 46 ms and a p99 of 67 to 112. In the nine in which it stole 0.5 to 1.6, commits queued.
The drivers then dropped 1.8% of both kinds of request. Only 4,461 searches failed in other seconds. Of the 1,200 seconds, 15 had a search p99 under 100 ms, and 575 a commit p99 over 250.
The report took 2.5 s at the median and 8.4 at worst. A seller's search took 69 ms, with a p99 of 276. Health turned yellow briefly over fifty times with no fault, and we did not record why.

| where the time went | mean; p99, ms |
|---|---|
| the kernel's own round trip between nodes, which is 2 ms when they are idle | 7; 74 |
| **a search**, at its root | 66; 336 |
| its snapshot | 25; 113 |
| one of its 19 leaf requests, of which it waits for the slowest | 13.8; 98 |
| that request's wait for replicas; for a core; its execution (means) | 0.6; 2.1; 1.5, which leaves 9.6 in transit |
| **a commit** | 33; 86 |
| its shards; the part of that on the nodes | 16; 44, and 5.8; 20 |
| the store's log | 17; 54 |
| a bare round trip from the store (`confirm`) | 9.4; 30 |

A checkout of four rows makes eight round trips from or to the store, so on this network it takes about 75 ms before any work.

Among searches of over 100 ms in five of those minutes, the largest wait was a leaf that never answered because its hedge won (39%), a leaf's queue (22%), transit (20%), the snapshot (9%) and execution (7%). The log is limited in rate, so that is not a fair sample.
A quarter of them waited for one node, whose mean round trip was 40 ms. It got a third of the usual leaf requests, or fewer, but clients still made it the root of searches.

| a node's cores | |
|---|---:|
| search threads | 2.9 |
| threads for requests: 0.27 ms for each leaf request, over a third of it in the kernel or in libc | 0.8 |
| replicas, Raft and their connections | 0.35 |
| the tunnel and the kernel's workers | about 1 |
| stolen | 0.8 |

The profile of three nodes is flat. Of the search threads' time, 16% is in the loops under `with_avx512`, 6% in `memmove`, 7% in gathers from columns, 3% in `memset` and 2.5% in `PostingsCursor::retain`. No other function of ours has 2%.
The same request executed in 0.6 ms on the two fastest nodes, and in 1.1 to 2.2 on most others. With 20 M rows it had taken 0.4.

## Memory and disk

Nodes held 12.2 or 15.3 GiB of segments and 3.9 of full caches, and the block cache's capacity stayed above 21.3 GiB. **Its misses rounded to none per second over the whole cluster** from the first step to the end of the hold, so the default limit cost the segments nothing.
The search caches were full after about ten minutes, at a hit rate of 80%, and we did not try larger ones. The largest node was 21.7 GiB at its peak.

The build took 836 s and the merges 316 more. The fullest folder reached 19.7 GiB, and no disk had less than 4.1 of its 24 GiB free. The index takes 97 bytes per row in each copy, where it took 89.

## Overload and faults

**Overload fails both limits**: 74% of the rate just before, at a p99 of 4.7 s. It was 2.6 times that rate. The slow requests were nearly all at four neighbours, with long queues, while the mean node had two cores idle.
A cluster of 40 admits 1,280 searches whatever the queues, which may be too many when a few nodes are the limit. We did not test that.

**The faults say little**, because by then 6,000 per second was over the cluster's peak: a fifth of searches were being refused before the store was killed. Commits paused for 1.5 s, and search p99 over ten seconds was 2.4 s.
The next leader lost over two cores to its host, and could not carry 12,000 per second. Two more machines vanished unasked, both the fastest. We take it that their host was withdrawn, since the other nodes had ten GiB of memory to spare.
The first was replaced, and health was green 252 s after its loss. On the small cluster, at half of its peak, the same two faults failed no search: commits paused for 1.3 s for the store, and p99 was 1.5 s for the store and 104 ms for the machine.

## Does steering round slow nodes pay here?

A search asked 19 to 21 nodes where 14 would do. So at the end we restarted the 39 nodes with switches, and took steps of 14 s flat out, in turn, with 3,000 transactions per second. The caches were warming throughout, and these answers were not judged.

| | searches per second | leaf requests per search | cache hit rate, % |
|---|---|---|---|
| as it is | 6,275; 6,400; 6,603 | 20.4 to 21.1 | 66; 70; 73 |
| without [the measured overhead](waits-at-full-size.md#what-we-changed) | 5,936; 6,795; 6,700 | 19.2 to 20.0 | 65; 71; 74 |
| without it, and with `MAX_STICKINESS` 0.6, `EXTRA_LEAF_COST` 0.2 and `TOLERANCE` 30 ms | 6,490; 6,671; 7,194 | 17.1 to 17.2 | 70; 74; 76 |

All three had the same tail. **At saturation the measured overhead gains nothing that we can see**, and costs about one leaf request. Stickier choices may gain 5%, but those steps came later. We changed nothing on that evidence.

## What to try next

1. Fewer and cheaper leaf requests. Sockets and the tunnel take over a third of a node's busy time, and a moved shard misses the cache.
2. Let a starved node turn clients away, so that their balancer stops making it a root.
3. Find why a few neighbours' queues reach seconds under overload.
4. Measure on hosts that steal nothing. On these, the tail is mostly theirs.
