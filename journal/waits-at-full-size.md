# Where searches and commits wait on forty machines

## The question

At 4,500 searches per second, 40 nodes were 44% idle and the median search took 42 ms. A commit took 33 ms, of which a shard's replication was 2.8.
Which waits make up those times, and which rules shorten them? One machine cannot say: its round trips take microseconds, and its packets cost the leading store almost nothing.
The smallest cluster with the target's packets has its 40 nodes and 60 shards, but nodes of 4 cores and few rows.

## The answer

**They are round trips to the leading store, and those are not the network's 2 ms.** With 20 M rows, on two clusters of virtual machines (AMD EPYC, with tunnels that use their own cores):

| the leading store's packets per second | cores that its host stole | a round trip from it (`confirm`), mean ms |
|---:|---:|---:|
| 80,000 to 90,000 | under 0.2 | 4.1 to 5.2 |
| 120,000 to 130,000, at 25,000 transactions | under 0.2 | 6.2 to 8.2 |
| 74,000 | 0.7 | 7.2 |
| 64,000 to 70,000 | 2.8 to 3.3 | 14 to 16 |

Call that R. A search waited 3 R for its snapshot, which was half of its time or more. A leaf executed in 0.4 ms, and the rest was the slowest of 16 leaves' transit.
A commit took 3 R and about 9 ms, and its client's statements take another 1.65 R on average. So the benchmark's 1,000 sessions could carry 25,000 per second only while R was under about 6.5 ms.
A starved store looks idle from inside, since stolen time is not counted as busy.

Hosts stole from a changing third of the machines, for ten seconds to minutes at a time, and up to twice what a machine got. **That moves every figure more than any rule does**, so rules are best compared in units of R.
Steps lasted 8 to 12 s. A trial build read its rules from a file, so that they could change between steps. It was not kept, since each switch was a constant or one condition.

## What we changed

| change | by itself |
|---|---|
| **A store's follower works out the commit itself** (`consensus/member/saved_commits.rs`). Saving the commit index on a majority had added a round, which no run on one machine showed. | `log_replicate` fell from 1.9 or 2.0 R to 1.2 R. |
| **Up to three requests for snapshots overlap** (`node/shared_calls.rs`). We had [turned that down](cluster-cost.md#the-wait-for-a-snapshot) for its packets. | The wait fell from 3.0 R to 2.2 R, for 4,700 requests per second in place of 3,700. |
| **Replicas are chosen by the time that requests really spend outside the queue.** A starved node reports a low load, and the least of four pings does not show it. | One step without it was no worse, but the hosts were quiet then. In the step flat out, the most starved node got a sixth of the mean node's requests. |
| **A straggler is hedged without asking its node first,** and four times as many may be while cores are spare. | Without any hedge of that kind, one step had a p99 of 94 ms, against 49 to 70. |

All four together, in turn with none, at 5,000 searches per second. "Before" also lacked the old hedge of slow requests, so it is a little worse than the old code. Times are one driver's p50; p99 in ms.

| transactions per second | | searches before | searches after | transactions before | transactions after |
|---|---|---|---|---|---|
| 14,000 | first | 28; 85 | 27; 70 | 28; 79 | 24; 62 |
| | second | 30; 80 | 28; 68 | 29; 73 | 26; 68 |
| | third | 31; 76 | 21; 49 | 31; 67 | 21; 48 |
| 25,000 | | 41; 107 | 36; 86 | 237; 718, and falling behind | 41; 185 |

Two more steps at 25,000 with all four gave transactions 45; 138 and 108; 293. So that rate is still at the edge on these machines.

The followers' rule first broke ReadIndex, which the seeded simulation of Raft found in 81 seeds of 300: a follower can now know of a commit before its leader does.
A ReadIndex therefore waits for all that the leader has announced. The exhaustive model was not extended.

## What did not help

| trial | result |
|---|---|
| Fewer packets: 8 ms between reads of the feed, 2 ms between the log's entries, and two requests for snapshots | 9% fewer packets, no shorter R, and commits queued in both steps |
| No pause in Raft's thread, 2 ms between groups for the shards, and no rounding of timers | One step worse and one better. The wait for a group fell by about half a millisecond. |
| No confirmation of the leader (**unsafe**: it bounds what a quorum read would gain) | The snapshot took 1.0 R, but leaves then waited 2.8 to 4.5 ms for the feed in place of 0.4, or 1.3 with no pause in it. It would gain about a tenth of a search, and nothing with PostgreSQL. |
| Holding the epoch's check back for 10 ms, so that more searches share it | The busiest nodes had about 12% fewer packets. The check was the largest wait of 2% of slow searches or fewer, so we left it. |
| Hedging at twice the others' time, one request in ten | Five times the hedges, and no shorter tail |
| Keeping the store on 3 or 4 of its cores, so that fewer have to wake | Lost in the hosts' noise |

## Overload

**Heavy searches first.** One node of 4 cores took 600 clients of an uncached aggregation and 50 of a cheap lookup, for 20 s, on a busy machine. It refused 1,691 of 1,889 cheap searches before, and 3 of 1,902 after.
They still wait in the same queue, 130 ms at the median. Refusing a search once it has proved heavy would have needed no estimate, but clients that come straight back would spend the node on first slices.
Scaling the limits by cost would have let one report lengthen everybody's queue. So a root remembers costs by a request's shape, and spares cheap searches until they are half of its work in progress.

**A queue that no node reported.** The small cluster served 9,400 searches per second flat out. Offered 24,000, it answered after 10 s at the median. The slow log had 1.5 s in transit and 0.09 in the queue:
on five neighbours the one thread for sockets was saturated, and requests waited in the kernel. Admission now counts time in transit too.
On other machines, which served 6,500 flat out, 19,000 then gave 7,700 answers per second after 0.6 s at the median, but p99 was still 6 s. [At full size](full-size-with-defaults.md#overload-and-faults) it was no better.

## A starved leader

One starved node took 19 ms to replicate, with a p99 of 74, where the others took 3 to 10. It set the p99 of all commits.
[Fitness to lead](fitness-to-lead.md) goes by the lower quartile and a margin of 20 ms, so it did not notice. A smaller margin would move leaders on any busy machine.
So nodes now read their stolen time from the kernel, and one that loses far more than a follower hands its shards over. In 80 s on another small cluster there were 41 transfers, the four most starved nodes led nothing,
and the p99 of `shards` was 30 to 44 ms. We have no run on the same machines without it.
