# Runs on many machines before `86db9f1a`

These are the runs behind [the manual's figures and rules for sizing](../docs/scaling.md). "The present code" below is `f11b3d9`.

The target is 2 billion rows on 40 nodes, with 6,000 searches and 25,000 transactions per second, at a p99 of 100 ms and 25 ms. **It is not met.**
At that size the cluster serves about 5,800 searches per second flat out, and 4,500 to 5,000 at a p99 near 100 ms. It did not keep that p99 for 20 minutes.
In that run, 25,000 transactions per second was all that the leading store's machine could carry. It has [since carried 35,000](#the-leading-store-since-then), with smaller nodes.
None of 824 checked answers was wrong, nor any of 3,101 sellers' totals and 38,854 searches for a commit just acknowledged.

The code has changed since, and has been measured only on [a model a quarter of that size](#the-present-code-on-ten-nodes), which held 9,500 searches per second. That does not show that the target is now met.

## At full size

These are single runs of [`bench/run full`](../bench/README.md#full-size) on one cluster: 2 billion rows in 60 shards with three copies, on 40 nodes and 3 stores of 8 cores and 32 GiB.
The machines were virtual. Their speeds differed by a factor of two or more, their hosts took up to three of their cores at times, and their network goes through
tunnels that use those cores. **The stores' unchanged rows were computed, not stored**; writes went through their real SQL, log and link, and the index was really built.
Sellers were at work and the finance report was pinned throughout. The processes were restarted with three builds in turn: A is `c8e4299` with nicer search threads,
B is `7c82147` with that and the fix in `793c369`, and C is B with nodes that have the fixes up to `4376045`. The figures are in the fourth line of [`bench/results/full.jsonl`](../bench/results/full.jsonl).

| build | searches; transactions offered per second | for | searches served | refused | search p50; p99, ms | commit p50; p99, ms | all nodes' CPU per search, ms |
|---|---|---|---|---|---|---|---|
| `7927e99`, on other machines | 3,200; 25,000 | | 3,191 | 0 | 29; 91 | 24; 139 | 46 |
| `7927e99`, on other machines | flat out; 25,000 | | 4,464 | | 122; 260 | 24; 78 | 45 |
| A | 4,500; 25,000 | 30 s | 4,480 | 0 | 38; **87** | 40; 336 | 33 |
| A | flat out; 25,000 | 40 s | **5,738** | 0 | 98; 182 | 508; 1,720 | 32 |
| A | 6,000; 25,000 | 60 s | 5,795 | 3% | 135; 385 | 463; 1,524 | 31 |
| B | 5,000; 25,000 | 30 s | 5,031 | 0 | 46; 102 | 1,491; 2,720 | 29 |
| B | flat out; 25,000 | 40 s | **5,895** | 0.5% | 90; 369 | 2,228; 6,357 | 31 |
| B | 6,000; 25,000 | 30 s | 5,940 | 0.6% | 120; 360 | 1,851; 6,619 | 30 |
| B | 4,500; 20,000 | **20 minutes** | 4,492 | 0.17% | 38; **266** | 28; **69** | 35 |
| C, two minutes after a restart | 6,000; 20,000 | 40 s | 5,398 | 10% | 266; 438 | 29; 69 | |

The CPU includes the writes. In the 20 minutes, the median second had a search p99 of 95 ms, and no second had a commit p99 above 168 ms. Nearly all the refusals came in
the 15th and 16th minutes, when a run of neighbouring nodes was saturated and the cache's hit rate fell from 76% to 63%. We do not know what began it.

| | measured | target |
|---|---|---|
| building the index; the merges that follow | 976 s; 158 s. It took 554 s at `7927e99`. This time the leading store's host was busy, and fewer threads scan. | |
| from 14 to 24 s after a cold start, as a share of the warm rate | 68% (A) and 53% (B) | 70% after 10 s |
| the finance report, over all steps, overloads included | median 2.3 s, worst 16 s | worst under 5 s |
| a seller's search, likewise | median 46 ms, p99 2.3 s | p99 50 ms |
| the largest node's heap; its disk | 7.0 GiB, of which up to 4 are caches; 19.3 GiB while it built | |

### Overload

Each step offered 11,000 searches per second for 40 s, which is about twice what the cluster serves flat out.

| build | transactions per second | searches served per second | their p50; p99, ms | commit p99, ms |
|---|---|---|---|---|
| A, with a [bug in admission control](overload.md#wrong-guesses) | 25,000 | 5,356 | 3,670; 6,226 | 590 |
| B | 25,000 | 6,704 | 434; 1,081 | 7,078, and they were already queueing |
| B | 20,000 | 5,289 | 508; 745 | 70, against 69 before it |

So overload no longer costs throughput, and at 20,000 transactions per second it did not disturb commits. After that last step, 4,500 searches per second were back to
normal within 6 s, of which 4 were a pause between steps. But the accepted searches miss their limit of 500 ms.

### Faults

These were at 4,500 searches per second, not at the target's 6,000.

| | build; transactions per second | failed searches | search p99 | commits |
|---|---|---|---|---|
| a node's machine is destroyed, and replaced by an empty one | A; 25,000 | 0 | 96 ms over the first 10 s | none failed; the worst took 1.2 s. The copy was nearly done 205 s after the fault. |
| the leading store is killed | A; 25,000 | **970 refused**, which led to a [fix](overload.md#wrong-guesses) | 2.9 s in the worst second | paused for 1.1 s. The new leader's machine could not carry the rate, and once the driver's backlog was full it dropped requests of both kinds. |
| the leading store is killed | C; 20,000 | 0 | 2.4 s in the worst second, and normal after 7 s | paused for about 1.1 s; the 999 that were open failed |

### What held it back

- **A run of saturated neighbours.** Flat out, seven neighbours on the ring had queues of 25 to 47 ms while most nodes had 2 to 8, and the mean machine had 5.5 of its 8 cores busy.
  A simulator later showed that [the choice of replicas was unstable](even-covers.md#avoiding-queues-made-the-cluster-unstable), and it has been replaced. Replicas are still placed by number, not by the speed of their nodes.
- **Idle cores on a saturated node.** There the search threads ran for 4.3 cores and waited for 3.9, while the machine was 18% idle. These machines' kernel packs threads onto few cores,
  so searches are now [woken on free ones](cluster-cost.md#waking-searches-on-free-cores).
- **The snapshot.** A search waited 16 to 23 ms for it, since that takes a round trip to the leading store, another between stores, and the rest of the request before. [That is unchanged](cluster-cost.md#the-wait-for-a-snapshot).
- **Commits: packets.** At 25,000 per second the leading store's tunnel is 86% busy, and the kernel's own round trip to it takes 5 ms. A checkout of four rows needs eight, so
  [a p99 of 25 ms is impossible on this network](commit-stalls.md#where-the-time-goes-now). When the host takes half a core, the rate itself is not held.

## The present code, on ten nodes

**This is a model, not full size.** It is one run at `f11b3d9` (the index was built, and two stores ran, at `6d29d4f`): 500 M rows in 15 shards with three copies, on 10 nodes of 8 cores, with 6,250 transactions per second.
The stores had 8, 4 and 4 cores. A node holds as many rows as at full size and takes the same writes, and at a given rate of searches it gets about as many leaf requests. But a search asks 4 or 5 nodes and not 15, and the store has a quarter of the load.
[Ten nodes have overstated forty before](full-size.md#forty-machines-after-the-engine-was-rewritten), and these machines may be nearly twice as fast as those of the full run.
The figures are in [`bench/results/full-10-nodes.jsonl`](../bench/results/full-10-nodes.jsonl). None of 688 checked answers was wrong, nor any of 408 sellers' totals and 9,971 searches for a commit just acknowledged.

Every step is listed, in order. Until the faults, the hosts were taking up to 3.5 cores from one node and 1.6 from the leading store. Those two were the victims, so the cluster was faster afterwards.

| searches offered per second | for, s | served | refused | search p50; p99, ms | commit p50; p99, ms | |
|---|---|---|---|---|---|---|
| flat out | 10 | 6,744 | 0 | 49; 190 | 21; 49 | all nodes have just restarted |
| flat out | 10 | 8,859 | 0 | 41; 84 | 24; 54 | from 14 s after the first search |
| flat out | 40 | 9,992 | 0 | 36; 80 | 20; 44 | |
| flat out | 24 | 10,106 | 0 | 36; 86 | 19; 44 | |
| 8,000 | 30 | 8,002 | 0 | 29; 105 | 19; 57 | |
| 9,000 | 30 | 8,975 | 0 | 35; 139 | 22; 77 | |
| 10,000 | 30 | 10,004 | 146 | 53; 229 | 19; 69 | |
| 11,000 | 30 | 10,705 | 2.7% | 89; 254 | 25; 68 | |
| 7,000 | 40 | 7,001 | 0 | 35; 1,049 | 19; 942 | the leading store is killed |
| 7,000 | 40 | 7,004 | 0 | 29; 102 | 16; 68 | a node's machine is destroyed |
| 7,000 | 150 | 7,009 | 0 | 25; 97 | 15; 39 | its replacement copies the shards |
| 9,000 | 30 | 9,006 | 0 | 38; 139 | 14; 31 | the copy ends, and that node's caches are cold |
| 10,000 | 30 | 9,962 | 0 | 31; 94 | 16; 37 | |
| 11,000 | 30 | 10,913 | 0.5% | 47; 199 | 15; 35 | |
| flat out | 16 | 10,552 | 0 | 35; 73 | 15; 32 | |
| **23,000** | 25 | **9,903** | 57% | 176; **365** | 18; **127** | overload |
| 8,000 | 15 | 7,998 | 0 | 19; 69 | 16; 38 | 4 s later |
| **9,500** | **150** | 9,484 | 0 | 26; **91** | 14; 37 | |

| | on the model | target |
|---|---|---|
| the rate held at a p99 of 100 ms | 9,500 per second for 150 s, at 5.2 ms of all nodes' CPU per search. With the starved node, 8,000 just missed it. | 6,000 for 20 minutes |
| overload | 91% of the highest rate served, at a p99 of 365 ms. The first second of the next step was normal. **Commit p99 rose from 32 to 127 ms**, and we do not know where that time went. | 90%; 500 ms; commits undisturbed |
| the leading store is killed | No search failed, and p99 over 10 s was 1.15 s. Commits paused for 1.1 s, and the 401 that were open failed. | none; 2 s; 2 s |
| a node's machine is destroyed | No search or commit failed, and p99 over 10 s was 117 ms. The worst commit took 1.1 s. Health was green after 222 s, 59 of them spent waiting for the new machine. | none; 500 ms; 2 s |
| a cold start | 67% of the warm rate in the first 10 s, and 88% from 14 to 24 s. The processes were new, but the machines' page caches were not emptied. | 70% after 10 s |
| the finance report, over all steps | median 0.44 s, worst 2.6 s | worst under 5 s |
| a seller's search, over all steps, faults and overload included | median 36 ms, **p99 123 ms** | p99 50 ms |
| building the index; the merges that follow | 323 s; 520 s, set by the starved node. The fullest disk peaked at 22.6 GiB, and the largest heap at 5.3 GiB. | |

The result file's second fault spans later rounds, so its count of failed searches is that of the overload.

On another set of ten such machines, `37df13c` served 8,600 per second flat out, had a p99 of 192 ms at 9,000, and refused 2.6% at 10,000. With only the changes to scheduling, replica selection and hedging, those machines took
10,500 at a p99 of 90 to 170 ms, in steps of about 25 s that refused between none and 1.2%. The two sets of machines cannot be compared with each other.

## The leading store since then

This is one run at `3b0c8e2`, with the target's 40 nodes and 60 shards and a leading store of 8 cores. But the nodes had only 2 cores, with 40 M rows and 500 searches per second.
Each step lasted 45 s. None of 437 checked answers was wrong. [The journal](leading-store.md) has the changes, the old code on the same machines, and a commit's breakdown.

| transactions offered per second | committed | p50; p99, ms | the worst second's p99, ms |
|---|---|---|---|
| 25,000 | 24,472 | 24; 64 | 95 |
| 35,000 | 34,272 | 172; 926 | 991, in a backlog that drained again |
| 35,000 | 34,291 | 23; 73 | 112 |
| 25,000, with each checkout's statements sent together | 24,526 | 15; 29 | 57 |

Two in a hundred transactions roll back. The writes took about 0.3 to 0.4 of a core from each node, most of it for the network.

## Earlier: on 5, 10 and 20 machines

These are single runs at commit `f692cb7`, from before searches took one round, with 50 M rows a node in three copies, `_source` and caches on, sellers at
work and the finance report pinned. Every node and store had a virtual machine of 8 cores and 32 GiB. Their speeds may differ by a factor of two, and their network goes through
tunnels that use those cores. **The stores' unchanged rows were computed, not stored**; writes went through their real SQL, log and link, and the index was really built.
The figures are in [`bench/results/full.jsonl`](../bench/results/full.jsonl).

| nodes; rows; shards | 5; 250 M; 8 | 10; 500 M; 15 | 20; 1,000 M; 30 |
|---|---|---|---|
| transactions offered a second | 3,125 | 6,250 | 12,500 |
| **searches a second held for 60 s** | **3,600** | **3,600** | **3,000** |
| search p50; p99; p99.9, ms | 17; 59; 114 | 22; 88; 533 | 22; 89; 483 |
| commit p50; p99; p99.9, ms | 11; **27**; 44 | 12; **32**; 47 | 14; **39**; 58 |
| cores busy: a node; its whole machine; the leading store | 4.1; 4.8; 1.2 | 4.6; 5.4; 1.8 | 4.0; 4.7; 1.9 |
| search p99 with 600 a second more, ms | 103 | 1,589, and 12% refused | 156 |
| at 3,000 a second: search p99; one node's CPU a search, ms | 52; 1.20 | 63; 1.27 | 89; 1.33 |
| building the index; the merges that follow, s | 287; 182 | 344; 256 | 374; 215 |
| the fullest node's disk at the end; at its peak, GiB | 13.0; 19.0 | 14.1; 19.6 | 14.2; 19.0 |
| the largest node's heap, likewise | 2.0; 3.9 | 2.9; 5.8 | 2.4; 3.0 |
| the finance report: median; worst, s | 1.3; 7.7 | 1.5; 19 | 1.4; 14 |
| answers checked; wrong | 262; 0 | 358; 0 | 514; 0 |

Rates were tried 600 apart, so 20 nodes held 83% of what 5 did, but 5 very nearly held 4,200, which would make it 71%. The index took 89 bytes a row in each copy.
Besides those answers, 928 sellers' totals and 16,716 searches for a commit just acknowledged were all right.

**At 25,000 transactions a second** the 20 nodes held 3,000 searches a second for 40 s at a p99 of 93 ms, and then 2,000 for 290 s, with these faults. The stores kept up, but
commit p99 was 55 ms in the median second, and over 100 ms in one second in ten. The leading store grew to about 2 GiB of heap and of disk.

| | failed searches | search p99 over the first 10 s; the worst search | commits | green again |
|---|---|---|---|---|
| the leading store is killed | 0 | 1.05 s; 2.5 s | paused for 1.09 s; the 999 that were open failed | after 11 s, 8 of which it was kept down |
| a node's machine is destroyed, and replaced by an empty one | 0 | 84 ms; 1.2 s | none failed; the worst took 1.15 s | after 205 s: 56 for the new machine, and the rest to copy its shards at 100 MiB/s |

## One node's share

`slice` at 50 M rows, run by `full` on machines like those: one shard, three nodes of 4 cores with a full copy each, and 1,875 transactions a second. These are three clusters,
each with its own seed, at the same commit and with the same computed base. The target needs 750. The figures are in [`bench/results/slice-50m.jsonl`](../bench/results/slice-50m.jsonl).

| | | | |
|---|---|---|---|
| **searches a second a core**, held for 60 s | **913** | **802** | **1,075** |
| search p50; p99, ms | 16; 84 | 23; 72 | 19; 75 |
| the nodes' CPU a search, writes included, ms | 0.67 | 0.78 | 0.57 |
| commit p99, ms | 40 | 75 | 43 |
| answers checked; wrong | 80; 0 | 82; 0 | 95; 0 |

So a node alone has what the target needs, and a cluster of them has not.

## Many small nodes on one machine

`bench/run wide --nodes N --rate 50` has three shards to every two nodes, as the target does, and here 10,000 rows to a node, or 2,000 at 200. These are single runs at commit
e721b94, on 26 cores that were shared and very busy. The counts carry over to real machines. The times are only upper bounds, and at 200 nodes the cluster
was starved of CPU throughout.

| nodes | 5 | 10 | 40 | 200 |
|---|---|---|---|---|
| **an idle node**: share of a core | 1.2% | 1.2% | 1.4% | 2.0% |
| messages a second that it takes | 94 | 94 | 123 | 162 |
| threads | 15 | 15 | 15 | 15 |
| sockets | 25 | 34 | 94 | 412 |
| heap after the load, MiB | 48 | 47 | 49 | 56 |
| **three idle stores**: share of a core | 4% | 5% | 7% | 13% |
| **a search**: rounds | 1.8 | 1.8 | 1.8 | 1.8 |
| shares asked, over all rounds | 2.9 | 5.3 | 17 | 76 |
| messages that nodes take | 5.7 | 11 | 42 | not measured |
| KB in them | 4.8 | 8.6 | 27 | not measured |
| **a commit**, at 500 a second: messages that nodes take | 6.6 | 8.6 | 23 | not measured |
| **the map**, KB | 1.0 | 1.7 | 6.1 | 30 |
| founding the cluster, s | 1.6 | 1.3 | 1.1 | 13 |
| creating an empty index, s | 0.1 | 0.1 | 0.2 | 3.9 |
| `/_status`: ms; KB | 3; 17 | 4; 30 | 31; 113 | 142; 555 |
| **a node is killed**: search p99; worst commit, s | 0.08; 1.3 | 0.15; 1.4 | 0.09; 1.3 | 0.49; 2.9 |
| a node is paused: the same | 0.27; 1.2 | 0.54; 1.1 | 0.22; 1.0 | 1.2; 1.8 |
| the leading store is killed: search p99; commit pause, s | 1.1; 1.3 | 1.3; 1.5 | 1.2; 1.6 | 1.4; 1.7 |

No search failed, and none of the 675 answers that were checked was wrong.

What a node spends on merely belonging to the cluster hardly grows. A search costs the cluster in proportion to its nodes, and so costs each
node the same. A commit's messages grow because every node reads the feed, though in batches, of which a node took at most 150 a second in
these runs. The journal says [what did grow, and was mended](many-nodes.md).

## At 400 and 1,000 nodes: a projection

**Nothing here was measured.** It is arithmetic from the figures above, for nodes of 8 cores and 50 M rows each, and a rate of writes that grows with the rows.
Roughly in the order in which they would give way:

| what | at 400 nodes | at 1,000 | what would replace it |
|---|---|---|---|
| **One database's commits.** One leader orders them all, and sends every change to its shard. | 250,000 a second, ten times what has been held | 625,000 | Nothing within one database. Keep writes to tens of thousands a second, or divide the data among several databases and clusters, with no snapshot across them. |
| **Every search visits every shard.** More nodes hold more rows, and answer no more searches. | 134 nodes and 480 messages a search | 334 and 1,200 | Searches that [name a routing value](../docs/search.md#searching-few-shards) and score no words already leave shards out. More copies, if it is searches that are wanted. |
| **The slowest share.** A stall that one share in a thousand meets is met by | a fifth of searches | nearly half | Hedging after a millisecond or two, where the least is now ten. |
| **Every node reads the feed from the leading store,** though only its own shards' commits. | 60,000 batches per second | 150,000 | A tree of relays. |
| **A report is added up by one node,** from every share's buckets. | 6 million figures for the finance report | 16 million | Merging in a tree. |
| **Every node is connected to every other.** | 800 sockets a node, and 160,000 connections opened at a start | 2,000, and a million | Connections made on demand, and announcements only to neighbours. |
| **The map is sent whole,** by each of five keepers, at every stage of a move. | 60 KB, and 120 MB for each change | 150 KB, and 750 MB | Sending changes, from one keeper. |
| **The planner weighs every move** about once a second, and health asks every node. | 0.7 million moves | 4.5 million | Planning only after a change, and health served from the map's leader. |

The roster takes at most 1,000 nodes.
