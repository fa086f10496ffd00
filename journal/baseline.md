# The baseline

Later versions are measured against commit 76484e564835eefeac7f1bec88ec25cb01526323, which `bench/BASELINE` names.
Nothing was tuned for it. `bench/run slice --rows 10000000` and `bench/run writes` were run in turn, twice each. All
four exited with 0, with no wrong answer and no failed request. **Each column below is a single run**, with its own
seed, and none was left out.

| | first run | second run | target | short by |
|---|---|---|---|---|
| searches/s a core, with writes | 285 | 259 | 750, at five times the rows | 2.6 to 2.9 times, and the rows |
| seller's search p99, ms | 199 | 55 | | |
| commits/s at p99 ≤ 25 ms | 4,069 | 4,611 | 25,000 | 5.4 to 6.1 times |

## The machine

An otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, ext4, Rust 1.95. On another like it, an
append of 2 kB and its sync took 0.18 ms at the median and 0.28 ms at p99. All processes shared the disk, and talked
over loopback.

Its host had other tenants, and both runs of `writes` felt them:

| CPU seconds, as the host counted | `slice` 1 | `writes` 1 | `slice` 2 | `writes` 2 |
|---|---|---|---|---|
| used | 5,114 | 5,176 | 4,820 | 3,772 |
| spent waiting for the host | 26 | 518 | 114 | 320 |

Minutes earlier, on a machine that waited 7 s in 1,530, the same commit took a fixed 10,000 transactions a second at
10 M rows for 30 s, with commit p99 at 23.0 ms. That was no full hold, but it suggests that the figure for `writes`
may move twofold with the host. **So to claim a gain, run the baseline's commit again, in turn with the new one on one
machine. Do not compare with this page.**

## `slice`

10 M rows in 1 shard × 3, on 3 nodes with 12 pinned cores among them. The stores had 13 cores and the driver 7. Holds
lasted 60 s, and there is no result cache.

| | first run | second run |
|---|---|---|
| seed | 1235736021 | 1907239071 |
| load; build; whole run, s | 25.4; 97.0; 505 | 21.8; 94.6; 474 |
| **searches/s a core** | **284.6** | **259.3** |
| the same without writes | 270.4 | 383.8 |
| seller's search p50; p99 of 100, ms | 25.7; **199.5** | 25.4; **55.4** |
| reports: count; p50; worst, ms | 32; 1,916; 2,361 | 29; 1,811; 2,302 |
| slow sellers' searches: count; p50; worst, ms | 24; 27.3; 145.0 | 20; 23.4; 92.5 |
| peak memory of a node; of a store, MiB | 2,131; 2,445 | 2,053; 2,432 |
| disk bytes a row | 99.1 | 99.6 |
| dead versions a row | 0.044 | 0.042 |

| the hold that passed | first, with writes | first, without | second, with writes | second, without |
|---|---|---|---|---|
| searches/s | 3,415 | 3,245 | 3,112 | 4,606 |
| search p50; p99, ms | 4.3; 58.1 | 2.7; 34.3 | 4.8; 87.6 | 4.9; 86.8 |
| commits/s, of 1,875 transactions | 1,842 | | 1,841 | |
| commit p50; p99, ms | 7.7; 20.7 | | 8.9; 22.2 | |
| matches: mean; p99 | 11,446; 211,252 | 11,335; 211,255 | 11,530; 210,965 | 11,407; 210,932 |
| repeated share | 0.573 | 0.518 | 0.567 | 0.501 |
| node CPU ms a million matches | 208.5 | 168.2 | 218.2 | 161.9 |
| cores busy: nodes; stores; driver | 8.15; 2.50; 0.78 | 6.19; 1.37; 0.49 | 7.83; 2.35; 0.76 | 8.51; 1.55; 0.65 |
| driver's lateness p99, ms | 0.47 | 0.39 | 1.20 | 0.69 |

Writes do not make searches faster. In the first run without them, a hold at 4,617 a second broke after 26 s, and the
driver's last try was 30% lower. In the second run that same rate held. The seller's p99 rests on the slowest of only
100 searches, and is as unsteady as that implies.

## `writes`

10 M rows in 60 shards × 3, on 6 nodes with 24 pinned cores among them. The three stores shared 5 cores, and the driver
had 3. Holds lasted 60 s.

| | first run | second run |
|---|---|---|
| seed | 389801742 | 1203014900 |
| load; build; whole run, s | 26.4; 20.5; 351 | 26.1; 19.0; 286 |
| **commits/s**; transactions offered | **4,069**; 4,155 | **4,611**; 4,703 |
| commit p50; p99, ms | 7.3; 20.8 | 8.0; 22.6 |
| searches/s | 496 | 500 |
| search p50; p99, ms | 8.3; 50.2 | 8.5; 50.7 |
| matches: mean; p99 | 11,320; 210,686 | 12,172; 211,013 |
| repeated share | 0.423 | 0.383 |
| node CPU ms a million matches | 2,180 | 1,987 |
| cores busy: nodes; stores; driver | 12.24; 3.35; 0.65 | 12.10; 3.36; 0.69 |
| driver's lateness p99, ms | 1.16 | 1.21 |
| feed at each node: messages/s; bytes/s; bytes a commit | 1,107; 85,571; 21.0 | 1,030; 95,318; 20.7 |
| 5,000 rows: update p50; commit p50; worst commit, ms | 89.8; 48.1; 60.9 | 108.8; 43.1; 60.1 |
| reports: count; p50; worst, ms | 23; 1,632; 2,272 | 16; 1,655; 2,659 |
| slow sellers' searches: count; p50; worst, ms | 65; 24.0; 43.1 | 34; 21.3; 36.7 |
| peak memory of a node; of a store, MiB | 1,838; 2,650 | 1,805; 2,538 |
| disk bytes a row | 148.2 | 142.0 |
| dead versions a row | 0.113 | 0.074 |

## Checks

None failed, and the driver was never the limit.

| | `slice` 1 | `slice` 2 | `writes` 1 | `writes` 2 |
|---|---|---|---|---|
| fresh searches | 6 | 6 | 3 | 3 |
| fresh counts | 144 | 144 | 72 | 72 |
| pinned searches | 6 | 6 | 3 | 3 |
| reports | 33 | 30 | 24 | 17 |
| sellers' searches | 2 | 2 | 2 | 2 |
| all those, checked by scan | 191 | 188 | 104 | 97 |
| sellers' totals | 124 | 120 | 72 | 41 |
| freshness probes | 1,386 | 1,343 | 1,801 | 1,175 |

## What seems to limit them

These are readings of the figures and of one profile. None has been tested by changing the code.

**Searches cost too much.** The nodes spent 1.9 ms of CPU a search without writes, and 2.4 to 2.5 ms with them. The
target allows 1.3 ms with every core busy, at 50 M rows, where a search matches five times as many. That size was not run.

**A third of the nodes' cores goes unused.** Holds passed with about 8 of 12 busy, and trials of 3 s passed at rates
30% higher than the holds with writes. The finance report is a suspect: it takes one of a node's four cores for 2 s in
every 10, and that node is still sent a third of the searches.

**Commits queue.** [On a busy machine](first-benchmark.md) no rate was held at all. That
was the machine: here, at 1,000 a second, p50 was 4 ms and p99 13 to 15. As the rate rises the median rises with it, to
12 ms at 8,000, which looks like queueing and not like rare stalls.

**The queue seems to be for the stores' cores.** We took 4 s of `perf` just after the 30 s at 10,000 a second, under the
same load and the first large commits. The nodes' cores were 47% idle, and the stores' 20%. About half of the stores'
time was in the kernel, led by the functions that wake and switch threads, and no function of ours had over 3%. The
stores use 2.1 cores at 1,000 transactions a second and 3.3 at 4,000, so most of the cost comes with each batch and
not with each commit. Fewer and larger batches, and fewer hand-overs between threads, are the things to try. So is
giving three stores more than five cores.

**The nodes pay for each batch too.** Each gets over 1,000 feed messages a second, with about four commits in each, and
wakes all 30 of its replicas for every one. Replicas took 16% of the nodes' cores in the profile, and Raft 7%.

**The disk is a part, but not the whole.** Two short runs at 2 M rows, of an earlier commit (b3c661c), held 7,480
transactions a second for 20 s on disk, and 9,973 for 10 s with every folder in memory.
