# Hedging, and failing over in a second

**The problem.** A killed process refuses at once, but one that is paused or cut off only falls silent.
Each caller found that out by a timeout of its own: 2 s for a share, 500 ms for a snapshot and then again
for each store, up to 2 s for a batch. An election takes 1.0 to 1.3 s, so the waiting was ours.

## A silent leader

A shorter timeout would repeat the work of a leader that is only slow, and shorter elections would flap
on a busy machine. We did neither. The call stays open, and after 100 ms (150 for a batch) the other
members are asked as well, until one answers as leader (`protocol/canvass.rs`). A follower refuses in
microseconds, so a false alarm costs nothing. Large batches wait longer, by their size. The election
timers are as they were.

## A late share

The usual rule is to hedge whatever passes some percentile. Here the slowest percent are simply the
searches with most matches, and a report would run three times. So lateness only raises a question: is
the share past its proofs? If its node says so it is left alone, and if the node says no, or nothing, it
is hedged. We reasoned this out, and did not build the plain rule to compare.

Shares keep nothing between rounds, so a node with the same shards can take over one share of one round.
Where no node has them all, the search starts again. A share cannot be split halfway, since the merger's
bounds on top terms are for each share. (That was wrong: see [a search over many nodes](many-shares.md).)

## What we had missed

The first run of `bench/run failover`, on a machine with a load of 110, met five of the six faults. With a
node cut off, p99 was 2,486 ms. Looking for a cause we found two. We did not show which it had been.

- **A leader can stop between telling the link and telling its followers.** The database then commits,
  every fresh snapshot includes that commit, and the followers hold the entry but do not know that it is
  committed. No replica could answer until the election ended. Now the link tells the replicas the term
  and index of the last acknowledgement, once the leader has been quiet for 50 ms. A follower that has
  that very entry commits it.
- **Listeners had room for 128 connections,** the library's default. After a failover whole pools connect
  at once, and the kernel makes those that do not fit wait for a second. The sign was a worst commit of
  2.1 s, in two runs, when commits had paused for only 1.1 or 1.2. The room is now 4,096.

## Figures

One run on an idle machine, at commit 21826b4, which has the first of those fixes and not the second:
`bench/run failover --rows 2000000 --hold-seconds 30`. So each fault was measured for 5 s and not 10, which
makes p99 harder to meet, but the table is a fifth of the usual size. The peak was 32,800 searches a
second, and the faults came at 19,688, beside 1,875 transactions. No search failed, and none of the 202
that were checked by scan was wrong.

| fault | search p99; worst, ms | commit pause; worst commit, ms | failed writes | back to green, s |
|---|---|---|---|---|
| node killed | 23; 59 | 1,034; 1,051 | 0 | 0.6 |
| node paused | 119; 319 | 1,110; 1,134 | 0 | 1.0 |
| node cut off | 124; 306 | 1,112; 1,128 | 0 | 0.2 |
| leading store killed | 1,027; 1,079 | 1,092; 2,116 | 70 | 0.6 |
| leading store paused | 846; 889 | 985; 738 | 500 | 0.1 |
| leading store cut off | 1,104; 1,151 | 1,146; 962 | 500 | 0.1 |

A third of the searches go to the victim itself, and only their client can rescue those. The 300 ms are
the time that the driver's balancer takes to give up on a node. The 500 failed writes are its whole pool
of sessions, which were waiting at the old leader.

## At full size

Two runs of `bench/run failover` as it stands, with 10 M rows and faults of 10 s, at commit e690601, on two machines of
32 cores. Both met every limit. No search failed, and none of the 273 answers that were checked was wrong. In the first,
the faults came at 13,079 searches a second.

| fault | search p99, ms | commit pause, ms | back to green, s |
|---|---|---|---|
| node killed | 28; 32 | 1,074; 1,045 | 0.7; 1.0 |
| node paused | 78; 34 | 1,115; 1,112 | 0.4; 0.3 |
| node cut off | 126; 61 | 1,208; 1,136 | 0.4; 0.3 |
| leading store killed | 1,047; 1,019 | 1,091; 1,090 | 3.1; 5.9 |
| leading store paused | 919; 827 | 1,004; 992 | 0.2; 0.1 |
| leading store cut off | 1,040; 1,075 | 1,141; 1,256 | 0.1; 0.1 |

## Two budgets

At full size, hedges rose sevenfold while queues were long, and made them longer. One budget, of a tenth of all requests, had covered two different cases.
A request that is *blocked*, by a silent node or a replica that is behind, costs nothing to hedge. A request that is only *slow* is usually a cache miss, and its hedge is another.
Those now have a hundredth, and they no longer count against their node, which [had steered other searches away from their caches](even-covers.md#avoiding-queues-made-the-cluster-unstable).

## A node that cannot reach the database

Its searches used to time out. We first meant to make them fail at once. But the node cannot tell its own broken link from an election without asking another node, and
a wrong guess would fail searches that were about to succeed. If it must ask, it may as well ask for the snapshot. So after 300 ms it has another node relay the request, and races
that against its own (`node/database.rs`). Its own replicas are behind, since they get no feed, so other nodes are given their shards.
