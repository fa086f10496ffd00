# The overheads of a search, and small changes to them

**Decisions:** gathers have an AVX2 kernel. Small blocks are reallocated without asking jemalloc for their size. `slice` warms its caches first.
Nothing else that we tried gained enough to keep. **The goal, twice the searches per core of `86db9f1a`, was missed entirely: the cost is about the same.**

## How it was measured

The machine was an AMD EPYC of 32 cores with a load of 70 to 390, and had no instruction counters. One binary's CPU per search moved by half within a minute,
and `slice` was overloaded even at 3,000 searches per second. So no peak was measured, and running versions in turn showed nothing.

Instead each change got a temporary switch that could be thrown while the node ran. Three nodes held 10 million rows in one shard, under the mix and its 1,875 transactions per second,
and each searched its own copy. Every 0.3 or 0.4 s each node drew a variant. We fitted the logarithm of CPU per search to an effect for the node, the interval and the variant.
Three minutes of that give a standard error of about 0.6%. It cannot judge a cache's policy, whose costs and gains come at different times.

## Where the time goes

This is one node at 4,000 searches per second, and 540 µs each. No function has over 2.5%.

| | % of the node |
|---|---|
| aggregating: planning 1.5, the cache 1, counting 10, replies 2 | 17 |
| finding matches, of which 5.5 is a term's visible docs | 15 |
| `_source` | 7 |
| ranking | 6 |
| views, reducing and printing | 6 |
| scheduling searches | 5 |
| HTTP, parsing, snapshots and coordination, a third of it in the kernel | 27 |
| writes: Raft, the feed, the replica and merges | 17 |

**The roofline** is an estimate. A warm search's memory traffic was put at 60 µs for 50 million rows, and is less here. Reading the request and writing the response take perhaps 15,
and printing 10 KB another 10. That is 85 µs, against the 450 that a search takes without its share of the writes.
But only half of the node's time is in the engine. **At this rate, an engine that cost nothing would only just double the searches per core.**

## What each change gains by itself

| change | CPU per search | standard error | |
|---|---|---|---|
| reallocating small blocks by allocating, copying and freeing (`f6e91a95`) | −1.9% | 0.6 | kept |
| testing a rare term's docs against the view directly (`4f16766b`) | +0.3% | 0.6 | removed |
| finding an option's name without splitting the list (`99eb3f4b`) | +0.7% | 0.6 | removed |
| snapshot rounds 2 ms apart while searches outnumber the cores (`e728d6ce`) | +1.3%; −0.6% | 1.5 | removed |
| snapshot rounds always 2 ms apart | +2.3%; −1.2% | 1.5 | |
| a request waits 3 ms for a helper thread, and not 0.5 | −3.7%; −1.2% | 1.5 | left alone: it trades latency, and the machine's load makes requests late |
| a search waits up to 1 ms for a running thread, and not 0.2 | −2.7%; +0.3% | 1.5 | |
| a direct group table of 4 slots per row, and not 16 | +3.1% | 1.6 | |
| following four times as many changes before a term's postings are read again | +0.6% | 1.6 | |

Where there are two figures, they are at 2,500 and at 4,000 searches per second on each node.

Two policies of the cache took turns on the nodes, in six periods of 30 s. Recent entries that cover segments down to a 1,024th of the largest, and not a 64th, gave
−2.8, −7.4, −1.0, +1.5, 0 and −1.4%. We did not adopt that, since every small merge on a node would end them, and a node at full size has several shards.
Also caching from 128 matches, and not 512, gave −5.2 to +3.5%, with a mean of −0.3. A node whose heap had huge pages took 630, 642 and 594 µs beside others that took 607 to 638.

**Without AVX-512**, and with the caches off, a search costs this much more than with it. The standard error is 2. The instructions were switched off on the same processor, so
one whose gathers are slow may gain less. Arm still has no prefetches.

| before | with prefetches | with the AVX2 kernel | with both (`b7f5fbdc`) |
|---|---|---|---|
| 19% | 20% | 10% | 7% |

## Against the release

Three clusters of one node ran at the same time, each with 10 million rows, 2,000 searches and 1,875 transactions per second. The machine's load was about 320, and each refused
an eighth of its searches, which are counted here. These are four periods of about 30 s, in one run.

| µs per search | | | | | all |
|---|---|---|---|---|---|
| `86db9f1a` | 413 | 470 | 533 | 280 | 413 |
| `91ca428e`, with epochs, the block cache, expansions and index selectors | 436 | 465 | 579 | 286 | 429 |
| that with the first three changes above, and the AVX2 kernel | 413 | 505 | 559 | 291 | 429 |

So all that has been added costs a plain search about 4%, and this run cannot see a gain of 2%. The 27% that was reported lost since `7927e99` was not traced, and that commit was not run.

## Wrong guesses

- *That turning huge pages off had lost the 27%.* Turning them on gained nothing that we could see.
- *That a round trip for each few searches was a large cost.* On this machine the rounds were slow enough to be shared anyway. That may differ on an idle one.
- *That finding a term's hidden docs wasted instructions.* It waits for the bitmap's cache lines, however it is written.

## What to try next

1. Measure on an idle machine, with `7927e99` and `e728d6ce`.
2. Profile-guided optimisation, with [fat LTO](serving-a-search.md#a-second-try-at-the-fixed-costs). A profile of ten seconds has over 3,000 functions, and this is the only change that helps them all.
3. Fewer wake-ups. Switching tasks and waking threads are over a tenth of a node. A search thread could write its response itself.
4. Update a column without a new version. That removes most hidden docs, small parts and corrections, and much of the replica's work.
5. Keep a leaf's whole answer. It was not built. It can save only the engine's half, only for repeated requests, and scores change with every commit.

Planning once and typed leaf requests were not built either. Compiling filters, looking up terms and planning collectors are 4% here, and a search in `slice` seldom leaves its node.
Nor was caching an entry only when it is seen again, which matters where requests do not repeat.

## On an idle machine

`slice --hold-seconds 20 --parts none` at 10 million rows, on 32 cores of an AMD EPYC, in turn, with one driver and the same three seeds for both. No checked answer of 531 was wrong.

| commit | searches per second per core | rows built per second |
|---|---|---|
| 86db9f1a | 1,056; 1,652; 1,178 | 203,000; 233,000; 205,000 |
| 6a5a5e05 | 1,425; 1,088; 1,215 | 198,000; 177,000; 195,000 |

So searches are unchanged within the noise, and builds are slower. Holds this short warm up for only 10 s, and four runs were still getting faster.

## The check of the epoch

Three nodes threw a temporary switch together every half second, for a minute, while other work kept the machine busy.

| the nodes' CPU, against the unchanged rule | no check of the epoch | snapshots and reads of the feed 3 to 4 ms apart |
|---|---|---|
| `slice` at 16,000 searches a second, 5.8 cores | +0.1%, standard error 1.9 | −1.2%, 1.6 |
| 20,000 searches a second of a stale index, which do nothing else | −0.08 cores | −0.08 cores |
| 6,000 of those | −0.18 cores | −0.18 cores |

The first run was saturated at times, which hides a difference. The other two put the check at 1 to 2% of the 9 cores that `slice` uses at its peak.
