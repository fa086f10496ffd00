# Commits that wait less

*This is the second round. [The third](commit-stalls.md) measured each stage, and built two of the designs that are set aside below.*

[The first round](many-commits.md) held 11,651 commits a second, against a target of 25,000 with p99 ≤ 25 ms. Now **26,000 transactions
a second, of which 98% commit, hold for the minute with p99 at 18 to 22 ms, provided that the machine has its cores to itself**. When its
host was busy they did not. The margin is thin, and the last section says why.

Every figure is from one run on a 32-core virtual machine (AMD EPYC) that ran nothing else, unless it says otherwise. These were runs at
a fixed rate, stopped after the hold, so their sampled answers were not judged. Indexing and searches became cheaper meanwhile.

## All the runs

`bench/run writes --rate 26000`: 10 M rows, 500 searches a second, 60 s. *Kept waiting* is how long the machine's cores waited for the
host's, all together, during the whole run.

| commit | variant | kept waiting, s | p50; p99, ms | cores busy: nodes; stores |
|---|---|---|---|---|
| 2de4d6f | steps 1 to 4, without spacing | 8 | 9.8; **21.8** | 11.6; 7.2 |
| | searches, replicas and sessions at nice 5, jobs at 10 | 2 | 9.1; **19.4** | 11.7; 7.2 |
| | nice 5, jobs only when idle; 24 cores for the nodes, 6 for the stores | 1 | 2,682; 6,083 | 9.3; 5.2 |
| 7fef3aa | with spacing of up to 3 ms | 37 | 11.3; 66.1 | 10.2; 7.3 |
| | and no priorities | 115 | 14.4; 52.9 | 9.8; 7.2 |
| | and nice 5 and 10 | 135 | 12.8; 69.9 | 10.3; 7.1 |
| 6c83bb3 | steps 1 to 6, sellers spread out; nodes and stores pool 28 cores | 9 | 10.3; 34.9 | 10.6; 7.5 |
| | each on their own cores, **as it now is** | 1 | 8.6; **18.0** | 9.3; 6.8 |
| | the same | 1 | 8.7; **22.2** | 9.3; 6.9 |

In the last two, a commit waited 4.1 ms for its shards at the median and 8.4 at p99, and then 3.4 ms for the log (7.3 and 9.9). An fsync
took 0.5 ms, and a statement in a block waited 0.8 ms for its leader to be confirmed.

## Steps

1. **Threads that carry commits ask for short slices** (76c53b8). A commit wakes a dozen threads, and with a tick of 4 ms each could wait
   that long behind a merge. Counting all nodes, Raft's threads and the network's spent 5.1 s a second waiting for a core without priorities,
   3.7 to 3.9 with, and 3.0 with searches and replicas at nice 5 too. We left those at 0: niceness also counts against other programs,
   and the gain in p99 was no larger than the difference between two runs. The one run without priorities had a busy host, so their share of the gain is not known.
2. **A batch waits for the one before it, and not for a timer** (76c53b8). The old rule went by how many commits were in progress, which
   its own waiting raised. The median at 1,000 a second fell from about 7 ms to 3.3. But each round costs the nodes CPU, so a batch is
   also followed by some spacing for each commit beyond its first. With 1,875 transactions and 100 searches a second on `slice`:

   | spacing a commit | median commit, ms | nodes' cores, of 12 | median in `writes` at 1,000 a second |
   |---|---|---|---|
   | none | 3.3 | 1.4 | 3.3 |
   | **0.5 ms** | 4.3 | 1.0 | 3.9 |
   | 3 ms | 5.4 | 0.7 | |

   Those had 300,000 and 500,000 rows, and spacing was then limited to 3 ms, not 2.
3. **Zeros are written ahead of the log** (b82b47a). In space that is only reserved, each fsync also writes the extent's new state. In a loop
   of 3 kB writes on a shared machine, the median fell from 268–313 µs to 128–175, and the CPU from 50–58 µs to 29–33.
4. **Fewer, fuller messages** (6b364d7). Tokio runs a task that has just been woken next, so a connection often wrote one shard's batch
   while the convoy's others were still to come. It now lets them go first. And news of commits waits up to 1 ms for another bundle. On an
   overloaded machine the leading store's network made 2,400 sends a second and not 4,500, at somewhat fewer commits.
5. **No long stops under a lock** (ef4d685, 98a071c). A table's slots were one array, and growing it copied 240 MB. Each trim of the
   feed freed 25,000 records on the thread that applies commits. We found both by reading. The first may be the unexplained wait of 100 to 200 ms:
   in these nine runs no sampled wait for the log passed 90 ms, except in the one that was overloaded. All five earlier runs that kept up had a bad spell near second 35. We guessed
   at three checkpoints together, and now pace them. The spell has gone, but we never saw a checkpoint coincide with it.
6. **An update repacks only the columns that it changes** (f2e9154). Making the new row was 5% of the sessions' samples.

## The benchmark

- The search for the peak **begins at 26,000**, and climbs only by whole holds. Trials far beyond the peak used to age the cluster first.
- There are **1,000 sessions**. With 500, the driver could not carry the rate once transactions took 20 ms, which the limit allows.
- **Sellers are spread over the minute** (800fac1). Those that began together all committed just after a hold at a fixed rate, which hid
  their cost. This makes the first minute harder: it has every seller's commit, and more than its share of edits. The first six runs above lack it.
- The cores are split as before. Pooling them (6c83bb3, since removed) used 12% more CPU, and giving the nodes four each starved the sessions.
- Each second's p99 is printed and reported.

## Designs that we did not build

- **Overlapping the two durable waits** would save up to 3.4 ms. But a commit could then be in the log and not in its shards. A new leader
  would have to send the changes again, or ask the shards whether the commit stands, and a shard that is down could no longer abort
  it. PostgreSQL could do neither.
- **Not confirming the leader for a write in a block** would save a checkout 2 to 3 ms. A deposed leader's transaction could never commit,
  but its client would have been told a count of rows that was out of date.
- **A cheaper session.** A quarter of its samples are system calls, and nothing of ours has over 6%. Parsing is 4%.

## What the feed costs a node

At 7fef3aa, with 1 M rows and 5,000 transactions a second, for 1.7 s each. Open writers were measured between two steps without them.

| replicas on the node | bytes a commit | deliveries a commit | µs a commit, with 0; 1,000; 0 open writers |
|---|---|---|---|
| 3 | 19.3 | 0.18 | 3.2; 3.1; 3.1 |
| 30 | 19.8 | 0.54 | 6.4; 6.1; 6.5 |
| 120 | 19.3 | 0.65 | 12.2; 13.0; 12.4 |

Open writers cost nothing, and bytes are flat. **Time is not flat**: forty times the replicas cost four times as much. It was 1.6 times, before
few replicas became cheaper (7.9 µs then) and many did not (12.8). Nothing is done for a replica that a commit does not concern. But the
time includes applying the commit, and a replica pays for cold caches and for copying its state once a turn. Each of 3 replicas shares that among
some 27 commits in a rest of 25 ms, each of 30 among 3, and each of 120 among one or two. So the cost should level off at a turn for
each commit.

### The control

One node on two cores of its own and one store, at d330b4f. `pgbench` changed the price of one row a transaction, evenly over the table, for 10 s a step.
There were no searches. The time is by the clock, and the rest of the machine was at a load of 70 to 190. Each figure is one run.

| replicas written; idle, of another index | rows | µs a commit at 4,800 a second | at 120 a second |
|---|---:|---:|---:|
| 3; 0 | 25,000 | 3.0 | 18.6 |
| 3; 117 | 25,000 | 3.2 | |
| 3; 0 | 1 M | 4.1 | 21.7 |
| 3; 117 | 1 M | 4.1 | 25.3 |
| 30; 0 | 1 M | 6.9 | |
| 120; 0 | 1 M | 13.1 and 11.5 | 38.8 |

- **A replica that a commit does not touch costs it nothing** that we can measure: 4.1 µs with 3 replicas, and with 120 of which 117 are idle.
- **The guess was right.** Give 3 replicas the rows and the 40 commits a second that each of the 120 has, and a commit costs 18.6 µs, against 11.5 to 13.1. What
  counts is how many commits share a turn and how cold the replica has grown, and not how many replicas there are.
- **One thing does grow with the replicas.** A horizon goes to each about once a second, for some 4 µs. For 117 that is a two-thousandth of a core, whatever the rate.

So a node that spreads the same commits over more replicas does pay more for each, until every commit has a turn to itself. We changed nothing. A longer rest would
flatter this table, which has no searches, but any search ends a rest. The copy is what lets searches read without a lock.

## What is left

- **A seller's commit stops all others** while it is applied, for up to 39 ms. That is mostly cache misses, one row after another. Most seconds have
  p99 at 15 to 18 ms and a dozen or so have 22 to 51, which is about how many sellers commit. Looking the rows up before the commit's turn would mend it.
- **The stores are the busiest processes**, at 69% of their cores, and so the first to suffer from a busy host. The leader's sessions take 150 µs a transaction.

## The peak, with its answers checked

The runs above were at a fixed rate, and were stopped before their answers were judged. Three whole runs of `bench/run writes`
at 4fb5568 held **23,743, 22,151 and 5,734** commits a second, with none of 296 checked answers wrong. So the target is not met
dependably. In the first two, the opening trials were given up within two seconds, at a p99 of 27 to 43 ms, and the later tries of
a whole hold within twelve, at over 140. We do not know what those stalls were. In the third the host kept the cores waiting for
121 s, and the nodes spent as much CPU on a quarter of the commits.
