# One memory budget, merges that fit the disk, and idle indexes

All figures are from a machine of 32 cores with a load of 40 to 100, so times mean little. Sizes and shares of a core are steadier.

## The problem

A node had four flags for memory, whose defaults added up to 83% of the machine, and fixed buffers came on top: 256 MiB of tails and five times that in a
backlog, 256 MiB of global ordinals, 256 MiB of Raft's inbox, 16 MiB of cache for each log, and whatever the allocator had not yet given back. Segments had a
fixed third. So a small node overran its machine, and a large one paged an index that would have fitted.

## Options

| | why not, or why |
|---|---|
| Fixed fractions that add up to the limit | The worst cases of writes alone come to 77%, and are almost never reached. Segments would keep about a tenth. Not built. |
| A pool from which every part reserves | It misses whatever nobody thought of, and the allocator's free pages. Those were the largest item: see the first wrong guess. Not built. |
| **A cap for each part, and a thread that measures the resident size** | Segments get the rest. It needs headroom for what is allocated between two measurements: a sixth, or 1 GiB. |

## Wrong guesses

- **That free pages matter only near the limit.** The first governor purged only above its alarm. A node of 320 MiB that had just built 200,000 rows was at 220 MiB,
  below its target, and so cut the requests' share from 91 to 30 MiB and refused every search of an `_msearch`. It now purges before it lowers that share.
- **That the `_msearch` was not charged.** It was, but only after its string had doubled. One request of 1,000 searches for 10,000 hits took 86db9f1a to 2,144 MiB.
  Applying the limit on a response to the whole request brought that to 1,002 MiB with a `--memory` of 28,000, and the budget to 343 MiB with one of 1,024. The pieces are now also joined only once.
- **That a merge's room needed only to be shared.** It was also checked when the merge was planned, which could be minutes before it had a slot. It is now reserved
  once the slot is there, and a merge that no longer fits is planned again.
- **That small tails cost nothing but more files.** With 1 GiB, a build of 50 million rows left 1,600 segments, and clearing them showed a fault of the policy. Ties
  went to the newest run, which took the last merge's output in again. In a model of 750 segments, getting down to 50 rewrote each version 3.5 to 4.3 times, and
  finishing 3.7 to 4.6 times. With ties to the smallest run it is 1.04, and 2.0 to 2.4. Searched before those merges, the node kept to 903 MiB, but answered under one search per second.

## A node of 1 GiB

`bench/run memory --node-memory 1024 --hold-seconds 40`, once: 50 million rows, 4,617 MiB after their merges. The resident size peaked at 901 MiB in the build, and 908 under
1,875 transactions per second. No checked answer was wrong. But it answered only 47 searches per second, with a median of a second, and refused the rest of 192 clients, who
tried again at once. How much of that is the cache, the refusals or the busy machine was not found out.

## Idle indexes

600 indexes of 100 rows, three copies on three nodes; a node's share of one core, from one run of each at the same time:

| | no writes | one index updated ten times per second |
|---|---|---|
| 86db9f1a | 20% | 30% |
| now | 11% | 13% |

Two thirds of the first figure was in the replicas' threads, and most of that was the scrubber, whose pace counted only bytes: it read every small file every five seconds.
A file now counts as at least 256 KiB. Most of the difference between the columns was a manifest and three fsyncs for each replica every 10 s, because the feed had moved.
A crowded node now spaces those out.

Of the 13% that is left, 2 are an empty node's, 5.5 Raft's ticks and heartbeats, and 3 the messages and the reports that the map's leader and the link ask for. Letting idle groups sleep
would remove most of it. It was not tried, because the rejoin rule, the pairing promises and the transfers of leadership all count ticks.

Memory stayed at about 130 KiB for a replica. A profile of page faults could attribute only a fifth of the pages, and showed no large item among them. A replica with more text also kept
over 128 KiB of symbol tables for each field, which it now drops when idle.

## Many cores and little memory

The test of a node with 320 MiB failed once in a full run, at 352 MiB. With all 32 cores its peak was 300 to 318 MiB in eight more runs, and with `--cores 4` it was 283 to 290.
So the default number of cores is now at most one for each 80 MiB, and 24 runs peaked at 278 to 290. More headroom was not tried: it would cost every node memory, and the excess grows with the cores.
