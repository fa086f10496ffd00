# Headroom for the leading store

At full size, 25,000 transactions per second was all that the leading store's machine could carry, and commits often queued.
[We had blamed the number of packets](commit-stalls.md#the-cause). That was only part of it.

**Decision:** in a large cluster only about every third node leads shards, a node reads only its own shards' commits from the feed, and sessions
spin on the table's locks instead of sleeping. The most that a store of 8 cores carried was 24,000 to 33,000 commits per second, and is now 34,000 to 43,000.

Unless it says otherwise, a figure is from `bench/run full` with 20 M rows in 60 shards, on virtual machines: 40 nodes of one core, a leading store of
8 cores, two other stores and three drivers of 3. That gives the store the target's fan-out. The small nodes could serve only 100 searches per second, so in a trial
build each node also asked for 150 snapshots per second, as it would at the target. That build had a switch for each design, and was not kept. Steps lasted 8 to 12 s.
We had two such clusters, and a third for [the last run](#the-last-run). The second one's store was faster than the first's, and **two equal steps could differ by 20%**, so compare only within a table.

## Where the packets went

These are the leading store's TCP segments per second, both ways, from `ss -ti`, at 25,000 transactions per second on the first cluster.

| | 40 nodes lead | 14 nodes lead | 14 lead, and checkouts are pipelined |
|---|---:|---:|---:|
| SQL clients | 85,800 | 85,200 | 53,900 |
| the shards' batches | 20,100 | 14,400 | 15,100 |
| the feed and snapshots | 16,700 | 19,200 | 20,900 |
| the other stores | 5,900 | 6,800 | 7,400 |
| the kernel's round trip to another store, median ms | 4.8 | 3.7 | 3.1 |
| the `commit` stage, mean ms | 21.0 | 17.8 | 16.6 |
| a whole transaction: p50; p99, ms | 30; 108 | 24; 92 | 20; 51 |

Two thirds of the packets are the clients' own, at 3.4 per transaction. The feed, the snapshots and the log take what they can get: each sends
its next request when the last is answered, so they send more when the machine is quicker.

At 30,000 pipelined transactions per second, the machine made about 58,000 `recvfrom`, 45,000 `sendto`, 34,000 `writev` and 24,000 `futex` calls per second, the tunnel's included,
and **55,000 calls of `sched_yield`**. Its CPU went to sessions (2.3 cores, or 80 µs per transaction), the tunnel (1.6), the link, the feed and cleanup (0.8),
applying commits (0.25) and Raft (0.2).

## Wrong guess: that the tunnel was full

The tunnel's main thread was 57% busy at 58,000 packets per second, 80% at 127,000, and 82% at 186,000. It takes more packets per wake-up as it gets busier,
so "86% busy" was not near its limit. Packets matter because they lengthen the round trip, and because the benchmark's 1,000 sessions turn latency into a limit on the rate.

When we offered more than the store could carry, the rate *fell*, from 32,000 to 22,000. Sessions then waited 6 to 13 ms for a thread, although a quarter of the machine was idle.
A trace of the scheduler showed why. In each second the five session threads slept 5,100 times, for 1.2 s in all, and lost another 0.7 s after `sched_yield`.
Each time that the thread which applies commits took a table's write lock, for 64 changes and about 140 µs, every session thread that needed a row went to sleep.
Cleanup did the same. Waking a thread takes about 200 µs on these machines, and meanwhile none of its other sessions runs.

## What we changed

| change | effect |
|---|---|
| **Above 12 nodes, only a set of nodes that covers all shards leads them** (d4ab38b). That is 14 of 40. A group of commits costs one packet for each leading node, however many shards it leads. | The table above. Followers also send fewer messages, and the nodes' fsyncs fell from 21,900 per second to 16,400. |
| **The table's locks are latches** (721e05a). A waiter spins for a few tens of microseconds before it sleeps. The write latch is held for 4 changes, or 8 chores of cleanup. If a scan forces the writer to sleep, it writes all 64 changes at once, as before. | Measured together with the next two. |
| **A node names its shards when it reads the feed** (cd71238), if it has at most 64 replicas. | The store sends the nodes 3 MB per second, not 25, at 33,000 commits per second. |
| **News of a commit waits up to 5 ms for the next entries** (6c36e59), when a process makes over 500 proposals per second. | A follower takes 1,030 messages per second, not 1,480. |
| **Replies to the pipelined statements of a block share a packet** (a807a0d). They are sent as soon as a statement has to wait. | The last column above. Only clients that pipeline gain. |

On the second cluster, with the switches changed between steps:

| | before | after |
|---|---|---|
| commits per second with 45,000 offered, in the order after, before, before, after | 24,436; 29,802 | **42,587; 36,915** |
| the same with pipelined checkouts, and 55,000 offered | | 43,002 |
| at 33,000 offered, with 14 leading nodes in both: a transaction's p50; p99, ms | 20; 80 | 18; 52 |

The host took 0.9 of a core during the first "before", and under 0.1 in the other three.

Concentrating the leaders has a price. A leading node's machine spends about 0.1 of a core more than a follower's, and when it fails, four or five shards elect a leader and not one or two.
The pause is as long either way, and the benchmark's sessions all soon wait for any shard that is stuck. Clusters of up to 12 nodes still spread their leaders over all of them.

The benchmark's clients are unchanged: they wait for each statement's reply. A step of `full` that ends in `/pipelined` sends a checkout in one flight, as an application could.
A checkout of four rows then crosses the network 8 times and not 18.

## The last run

This was the real code at 3b0c8e2, and then 37df13c on the same machines. The nodes had 2 cores, and there were 40 M rows and 500 searches per second, as in
[the last round](commit-stalls.md#where-the-time-goes-now). Steps lasted 45 s, and 30 s for the old code. Times are p50; p99 in ms, for a whole transaction.

| transactions offered per second | 37df13c | 3b0c8e2 |
|---|---|---|
| 25,000, straight after the build | 1,356; 2,581, with 0.8 of a core stolen | 24; 64, with 0.3 stolen |
| 35,000 | 471; 1,219. It fell behind, at 32,900 commits per second. | 172; 926, from a backlog that grew for 15 s and drained again |
| 35,000 again | | **23; 73**, at 34,291 commits per second |
| 25,000, with pipelined checkouts | | **15; 29** |
| 25,000, while a node that led five shards was killed | | 19; 614. The slowest commit took 1.1 s, and nothing failed. |

None of the new code's 437 checked answers was wrong, nor any of 497 sellers' totals and 5,087 searches for a commit just acknowledged.

So 35,000 is about the edge on this machine, and 25,000 has room. The gain here is smaller than on the second cluster, and the old code's first step had a busier host.
The first minute after a build was the slowest for both. We did not find out why.

**A p99 of 25 ms is still missed on this network,** though the `commit` stage alone had 22 ms. With pipelined checkouts every transaction needs just three round trips from or to the store, and one between nodes.
At 25,000 per second, the mean time went like this:

| the client's round trip, and its statements | waiting for the shards' batch | the batch's round trip; the part of it on the nodes | the log entry's round trip | applying it | waiting for that entry, and for the session's thread |
|---:|---:|---:|---:|---:|---:|
| about 3 ms | 2.1 | 4.9; 1.8 | 3.1 | 0.5 | 1.6 |

The kernel's own round trip had a median of 2.3 ms and a p99 of 6.7. A checkout of four rows that is not pipelined needs five more of those.

## On one machine

`bench/run writes` [held 25,000 commits per second in three runs of three](benchmark-runs.md#writes), at a p99 of 14 to 16 ms. That commit also has a new allocator, and we did not run the old code beside it,
so we cannot say how much is due to these changes. Two runs had one slow second, both in the last three seconds of the hold. Something that falls due at a fixed size is the first suspect.

## What did not help

Each of these is one step, with 33,000 offered or more.

| trial | result |
|---|---|
| One runtime of one thread for each core, with sessions that never move | The sessions' CPU was the same with 4 threads (2.2 cores) and higher with 6. The `commit` stage took 18.5 to 18.8 ms, against 14.5. |
| 3 or 7 session threads, not 5; a `global_queue_interval` of 2 | 17.3, 17.7 and 16.9 ms. |
| Pinning the session threads to cores; keeping the store's threads off three cores, for the tunnel | No gain; 18,000 commits per second against 22,000. |
| Gathering for the shards for 2 ms, not 3 | 35,100 commits per second, against 36,900. |
| At most 2 rounds of confirmation in flight, not 4 | A quarter fewer packets between stores, but a snapshot waits 0.5 ms longer. |
| A pause of 10 ms between reads of the feed, not 3 | About 10% more commits in overload. Every search would wait for it, so we left it. |

We did not have the feed passed on by nodes or by the other stores. It is now 10,000 small packets per second and little CPU, and each relay would add to every search's wait.

## What writes cost a node

At 25,000 transactions per second a node holds the same writes as at full size. Here is its machine's CPU, in percent of one core, from `/proc`:

| | the tunnel and the kernel's workers | Raft, its log and its connections | replicas | seals and merges |
|---|---:|---:|---:|---:|
| with no writes | 6 to 8 | 2 | 0 | 0 |
| a follower | 19 to 26 | 10 to 13 | 5 to 7 | under 3 |
| a leading node | 28 | 13 | 5 | under 3 |

So writes take about 0.3 to 0.4 of a core, or 4 to 5% of a node of 8, and **indexing is a fifth of that**. Segments here were a hundredth of their full size, so merges will cost more there.
An update of one number still indexes the whole row. If it cost nothing at all, a node would gain under 1%, so we cut messages instead.

## The build

The full-size build took 554 s at 7927e99, and 976 s later. It scanned on the sessions' threads, and those had been cut from 8 to 5. The store is the limit of a large build: a row costs it 2.4 µs and each of three
replicas 8, but there are 40 nodes and one store. It now scans on one thread per core, apart from the sessions (2c33ef2), and copies less for each row.
On a shared machine, the store's CPU per row fell from 0.33 to 0.31 of a node's.

In the last run above the small nodes were the limit, and both builds took 24 s. The store's CPU fell from 2.77 µs per row to 2.59.

In a loop, generating a row took 0.3 µs, spelling out its names and packing it 0.5, and unpacking and encoding it 0.45. A real table needs only the last. But a value is stored almost as it is sent, so
the store now copies its bytes (cd0801d), which takes 0.13 µs. A view that let serde do the same took 0.33. **We have not repeated the build at full size.**
Letting the generator pack rows without making values first saved 0.08 µs, and two other ways of calling the encoder saved nothing, so we kept none of those.
