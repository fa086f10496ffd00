# What dead versions cost, and what a long report holds

Cleanup is judged by two scenarios, `bench/run dead` and `bench/run report`; `bench/README.md` says
what they do. All figures are from single runs on a 32-core machine that was shared and busy (load
average 33 to 215). Ratios of CPU were taken in a way that puts up with that. Times were not.

## 33 M live rows, 50 M dead versions

`bench/run dead --store-dir /dev/shm --seed 1817501026`, built from `9bfa802` with the changes of
`23be026` and `0e3b481`. The nodes' folders were on the disk, and the stores' in memory.

| CPU of the node | clean | dirty | ratio | middle half of the batches | limit |
|---|---:|---:|---:|---:|---:|
| a fresh search, all 50 M pinned | 3.33 ms | 3.36 ms | **1.01** | 0.96 to 1.10 | 1.15 |
| a fresh search, cleanup off | 3.66 ms | 3.63 ms | **0.99** | 0.92 to 1.11 | 1.15 |
| the report at the first pin | 3,359 ms | 3,427 ms | **1.02** | 0.96 to 1.02 | 1.5 |
| the report at the second pin | 3,464 ms | 3,494 ms | **1.01** | 0.92 to 1.04 | 1.5 |
| a fresh search, after cleanup | 4.11 ms | 4.23 ms | 1.03 | 0.94 to 1.12 | |

Each row of searches is about 4,000 on each shard, with 38,000 matches on average, and there is no
result cache. Each row of reports is only four. The very first report at each pin took 1.17 and 1.07
times the clean shard's. The clean shard's own cost drifted by a quarter between the rows, which is
the machine, and is why the two take turns.

No answer was wrong: 13,125 searches were the same on both shards, 20 reports equalled `GROUP BY`,
and 4 searches equalled `snapdex.scan`.

| | freshly built | with the dead | after cleanup | over fresh |
|---|---:|---:|---:|---:|
| segments | 4 | 19 | 7 | |
| the node's folder | 3,059 MiB | 7,732 MiB | 3,112 MiB | 1.02 |
| the node's memory, with mapped files | 3,029 MiB | 7,682 MiB | 3,079 MiB | 1.01 |
| the store's memory | 7,224 MiB | 20,564 MiB | 11,543 MiB | **1.60** |
| the store's folder | 4,611 MiB | 11,033 MiB | 11,033 MiB | **2.39** |

Once cleanup was on again, the index was rid of nine tenths of the dead in 5.6 s, and of all by the
time it had rested, with no side record left. That took 0.84 s of CPU and no extra disk: the dead were
in history segments already, and those are only deleted. The work had been done during the writes.

### What was missed, and what this does not show

- **The stand-in does not shrink back.** Its cleaning took about 80 s, and left it with 1.6 times the
  memory of a fresh load. We did not find out why. Its folder shrinks only at its next checkpoint,
  which only more writes bring on.
- **The run took 30.5 minutes,** and the aim was 25: 410 s to load, 931 s to update, 150 s to come to
  rest and 335 s to measure and clean up. Even when the machine was three quarters idle, updates ran
  at about 70,000 a second, with no thread seen fully busy. A shard's stream has one batch in flight, so encoding,
  logging and applying take turns. The node's profile is flat; its largest part, about a sixth, is
  looking up keys in every segment.
- **Both shards are at rest.** A busy replica puts up with 20% dead in a segment, and with more
  segments. [Cleanup's policy](cleanup-policy.md) has what that costs.
- **"Cleanup off" has the same dead versions as "pinned",** with the pins released. It was not off
  while they were made. [The comparison inside one process](deciding-visibility.md) does that.

## The number of segments matters more than the dead

The first rehearsal, at 3 M rows, gave 1.09 pinned and 1.36 with cleanup off, for the very same
files. Batches of 200 searches, timed by the ticks of `/proc`, were too coarse for this machine. They
are now 25, timed by the process's own clock.

It also gave 1.26 *after* cleanup, with no dead version at all: eight segments against the clean
shard's three. So a replica at rest now merges less even runs than a busy one does (`9bfa802`). With
the better timing, and 3 M rows:

| | segments, clean and dirty | a search on the clean shard | pinned | cleanup off | after cleanup |
|---|---:|---:|---:|---:|---:|
| before | 8 and 6 | 0.98 to 1.11 ms | 0.93 | 0.98 | 0.98 |
| merging at rest | 1 and 3 | 0.69 to 0.82 ms | 1.07 | 1.05 | 1.16 |

The guess was that this would improve the ratio, and it did not: where the leftovers of a build fall
is luck, and this time the clean shard had the worse of it. We kept the change because both shards
became cheaper to search, by about a quarter, though those two runs were side by side and not in
turns. At this size a segment or two moves the ratio by more than 4.5 M dead versions do.

## A report of twenty minutes

`bench/run report`: 200,000 rows in 2 shards × 3, three stores, the full write mix, and a node killed
for 20 s in the ninth minute. The first run was built from the changes of `9bfa802`, a few commits
before they landed, and the second as `dead` was.

| | first run | second run |
|---|---:|---:|
| commits | 2,205,235 | 2,207,256 |
| reports, on all three nodes, that equalled the first | 370 of 370 | 370 of 370 |
| reports that equalled `GROUP BY`, before and after the writes | 4 of 4 | 4 of 4 |
| a report's median and worst time | 257 and 564 ms | 261 and 703 ms |
| from the node's restart to green | 0.7 s | 1.1 s |
| failed requests | 392 | 392 |
| `levels_off` | **false** | **true** |

The driver goes on sending a third of its 50 searches a second to the dead node, which accounts for
about 350 failures. It prints only the first ten, and those were all refused connections.

The peak in each five minutes, on the node or store that had the most:

| | first run | second run |
|---|---|---|
| versions in the index, thousands | 400, 435, 450, 457 | 402, 495, 454, 457 |
| pinned versions, thousands | 159, 191, 201, 205 | 158, 188, 198, 208 |
| side records | 9,156, 8,351, 8,041, 8,349 | 9,408, 7,371, 6,849, 9,057 |
| the index's files, MiB | 55, 59, 60, 60 | 56, 59, 59, 59 |
| a node's memory, MiB | 334, 322, 334, 336 | 218, 380, 227, 238 |
| a node's folder, MiB | **224, 349, 464, 600** | 195, 198, 200, 196 |
| versions in a store, thousands | 356, 386, 396, 399 | 356, 386, 395, 399 |
| a store's memory, MiB | 183, 197, 207, 205 | 228, 213, 224, 233 |
| a store's folder, MiB | **217, 323, 449, 583** | 168, 209, 189, 229 |

The 380 falls in the quarter of the restart. It flatters the verdict, which compares the last quarter
with the second; against the first, the node's memory grew by 9%. After the second run the index had
199,326 live versions and 197,885 pinned, so two a row after eleven commits a row. After the release
it had no dead version and no side record, and its files were 29 MiB. They were 23 MiB when built:
1.25 times, in nine segments against four, and with the sellers' tags in it.

**What grew was the Raft log.** Its entries were cut on time, but the engine frees no file until it
has 512 MiB of them. That is a bound, but a poor one beside an index of 60 MiB. The log is now purged
from 32 MiB for each group in it (`0e3b481`), so a node with many shards behaves much as before. We
have not measured what the earlier purges do to commit latency.

The lower threshold also made the log's model test fail, and it turned out to fail at the old one
with other seeds: see [the engine's traps](raft-library.md), and `b78959a`.

### A third run, after the changes to the log and to memory

At `8550314`, seed 591521714: 2,205,085 commits, 370 of 370 reports the same, and 4 of 4 equal to
`GROUP BY`. A node's folder peaked at 170, 170, 178 and 160 MiB in the four quarters, and its memory at
187, 317, 212 and 197 MiB. After the release the index's files were 1.17 times their size when built.

**Its `levels_off` was false,** on side records alone: 7,912, 6,115, 7,460 and 9,092. Those belong to open
writers, mostly the two sellers' edits of up to 5,000 rows each, and there were none once writes stopped.
So we take it for the luck of the draw, but the verdict is left as it is.
