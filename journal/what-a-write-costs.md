# What a write costs a node

**Decision:** a busy replica takes its log and feed in one turn and then rests until somebody needs it. A commit copies less. Segments are
written a window at a time, and live ones are merged sooner. Tails are still sealed every 10 s, and an update is still indexed whole.

All figures are from a shared machine at a load of 20 to 350 on 32 cores, and from single runs. The same binary differed by up to a third from one
run to the next, so compare only within a row or a table, whose runs were side by side unless it says otherwise.

## The problem, and my wrong guess

[Many commits a second](many-commits.md) ended with the nodes as the limit, and blamed seals, merges and indexing. So I made
`crates/engine/index/examples/writes.rs`, which drives real replicas with the write mix on one thread. A version cost 17 µs there: 10 to take in, 4 to seal and 3 to
merge. That would be 1.6 cores at 25,000 transactions a second, a quarter of what the nodes were said to spend.

A real cluster (3 M rows, 60 shards, 7,500 a second) showed why. Its replicas' threads took about 60 µs a version, and writing segments was an eighth of that:

| kernel | writing segments | the tail | allocator | Tokio | shared lists, bitmaps and counts | finding keys | the rest |
|---:|---:|---:|---:|---:|---:|---:|---:|
| 24% | 13% | 12% | 11% | 9% | 11% | 3% | 17% |

Each version woke its replica twice, once for the log and once for the feed. Each time the caches were cold, and everything that was touched had to be
copied, because searches held the last state. I had expected to spend the time on not indexing unchanged text. All of the tail was 12%.

## Taking changes in

- **Turns and rests** (91bd70e). Nobody can tell whether a change has been applied except by asking for a state that has it. So the replica lets its inputs
  gather for up to 25 ms, unless a search or an append is waiting. A search asks its replicas one after another, so the first to answer rouses the others.
- **Lists share their slots** (3f9d8f6), so a clone is two counts and a push copies nothing. Up to three docs lie in a delta itself.
- **A row's cache misses are taken together** (6cc78c6): about 15 terms, each a chain of three or four, and one for its key in each part. This
  tokenises twice. In a build, whose tail is warmer, it neither gained nor lost.

The cluster again, with 18 shards so that each had the target's 420 transactions a second. One binary, with the rest turned off and on, one run after the other.
The load differed, so the last column divides by the samples in work that a rest does not change (the tail, keys and decoding).

| | the nodes' samples in 20 s | in replicas and their jobs | for each of unchanged work |
|---|---:|---:|---:|
| no rest, machine overloaded | 27,600 | 8,632 | 5.5 |
| no rest | 45,800 | 14,014 | 6.5 |
| **rest** | 30,300 | 8,633 | 4.5 |

With 60 shards, and so 125 transactions a second each, searches come oftener than commits and a rest saves little: the first two steps together took the
replicas from 21,788 samples to 19,264, and the network's threads rose by as much, perhaps because more searches had to wait.

## Writing segments

A rewrite held each doc's origin (8 bytes, and as much again to sort them), a field sorted by value (16), a common term's occurrences, and every string's end.
Now it holds the map (4), and at most 4 more. Columns are read a window of 4,096 docs at a time, found by walking the map. Bands are cut by a sample, a long
list is merged a stretch at a time, and the table of keys is filled in three passes. A shard's segments share one table of symbols, so a merge copies text as it is.

| building 10 M rows on one thread | before | after |
|---|---:|---:|
| most heap | 464 MiB | 141 MiB |
| µs a row: intake, seals, merges | 2.6, 4.0, 7.0 | 2.5, 3.1, 4.3 |
| bytes written a row | 429 | 393 |
| bytes a row in the end | 87.9 | 87.5 |

I expected seals to halve. They gained a fifth: a small segment has over four distinct terms a doc, and their cost is spread over a dozen functions.

A real node takes more, since up to 160 MiB of tails wait to be sealed, and the allocator keeps what they leave. Building 10 M rows on a machine so busy that merges
starved, one node's anonymous memory rose steadily to 532 MiB. Each of its small segments had a table of terms, which nobody was going to use. With tables only for
segments that will be searched (f38b2a7) it went up and down below 310 MiB until the build ended, and did not grow with the rows.

### A real node's heap, by size

One node with threads for four cores, one store with a computed table, and an index built over it with no other traffic. The node's anonymous memory was read every 20 ms,
so it includes what the allocator keeps. It began at 15 to 17 MiB. Each figure is one run, at d330b4f or a little later, on a machine at a load of 80 to 270.

| rows, in one replica | most while building, MiB | most in the merges that follow | at rest |
|---:|---:|---:|---:|
| 0.5 M | 249 | 83 | 30 |
| 2 M | 266 | 112 | 37 |
| 5 M | 289 | 160 | 60 |
| 10 M | 290 and 298 | 198 and 207 | 41 and 49 |
| 20 M | 345 | 271 | 103 |

So a build takes **about 255 MiB and 4.6 bytes a version**, going by 2 M and 20 M. It is not quite flat, as I had said. The last merges take about 90 MiB and 12 bytes
a version up to 10 M, which is the largest segment. At rest a node has 3 to 9 bytes a version more than when it was empty, from 5 M rows up.

The bounded part is larger with more replicas, since each may leave five tails unsealed. With 24, the most was 1,544 MiB for 3 M rows, 1,533 for 6 M and 1,533 for 10 M.
With 8 it was up to 1,230. Three ways to cut it were tried, and **none was kept**:

- **Tails of half the size.** For 1.5 M rows the most was 280 MiB, against 235 to 284.
- **Giving free pages back sooner.** At once, the most was 121 MiB, so the allocator keeps about half. But that build took 11.0 s and not 8.4 to 9.2, and the setting holds for
  searches too. After 10, 50 or 250 ms in place of 1,000, it was anywhere from 176 to 260.
- **A sum of 512 MiB that all builds share** (150c27b, since removed). It took off up to half, but the index became searchable later in each of the pairs below, which ran side by side on 6 M rows.
  Some of that is sealing that the other has yet to do, and more threads win more of a busy machine. Of six pairs run in turn on 3 M rows, each side won three.

  | replicas; cores | most, MiB: as it is; shared | seconds: as it is; shared |
  |---|---:|---:|
  | 8; two for both nodes | 1,230; 717 | 48.7; 63.4 |
  | 24; the same | 1,533; 803 | 55.1; 62.5 |
  | 8; 26 busy ones | 996; 787 | 16.8; 19.6 |
  | 24; the same | 1,452; 782 | 42.4; 46.6 |

The same runs give the size on disk at 10 M rows. The node's whole folder, with its log, came to at most 0.2 bytes a row more once merged.

| bytes a row, in two runs | when it becomes searchable | once merged |
|---|---:|---:|
| with `_source` | 110.5 and 118.0 | **87.4 and 88.7** |
| without | 76.9 and 83.7 | **57.1 and 56.8** |

## When to seal and merge

Six replicas of 166,000 rows, each at the target's rate for 300 s, with a pin. A search is of all six.

| a seal every | merge when the largest is at most | µs a version: seals, merges | parts a replica | µs a search | heap, MiB |
|---:|---|---:|---:|---:|---:|
| 10 s | 30% of the run, as before | 3.2, 6.1 | 5.4 | 358 | 66 |
| 10 s | 55% | 3.2, 7.2 | 4.1 | 344 | 60 |
| 10 s | 70% | 3.2, 7.2 | 3.6 | 331 | 59 |
| 20 s | 30% | 2.7, 4.7 | 5.1 | 371 | 81 |
| 30 s | 30% | 2.3, 4.1 | 4.9 | 372 | 94 |
| 20 s | 60% | 2.7, 5.8 | 3.6 | 339 | 75 |

These were switches in a trial build, which was not kept.

**Sealing less often was not taken.** It saves 3 µs a version at 30 s, a twentieth of what a real node spent, and searches gain nothing. The tails
grow, and the stores keep only a million commits for a replica that is down, which is 40 s at the target. A restart would then often mean copying a peer.

**Live segments now merge at 75%**, the rule that a replica at rest already had, and the longest such run goes at once. [I had reckoned](what-a-replica-costs.md#what-i-left-alone)
that this would save less than one part. It saves two or three, for a microsecond or two a version, and at the target a shard is searched four times as often as it is written.
History segments keep the old rule. At first the new one held for any size, and a version was rewritten 12 times over a simulated day. But that could
rewrite all of a shard of 10 M rows under traffic, to save one part, so a busy replica wants 55% of a run of over a million versions.

Two kinds of wasted work showed on the way. A small merge wrote a history segment for the hot rows that had ended in the last second, only to delete it. And a segment
was rewritten for its waste, and again soon after to take in its juniors.

## In all

| replicas, for | | µs a version: intake, seals, merges | parts a replica | µs a search | heap, MiB |
|---|---|---:|---:|---:|---:|
| 15 of 60, 90 s | before | 11.4, 4.8, 3.5 | 4.5 | 792 | 135 |
| | after | 8.0, 3.3, 3.7 | 3.2 | 739 | 110 |
| 6 of 60, 600 s | before | 9.4, 4.6, 8.1 | 6.2 | 394 | 95 |
| | after | 6.8, 3.1, 8.9 | 3.3 | 299 | 46 |

The example has no rests, so that gain comes on top. Searches themselves changed between the two binaries: at rest they took 406 and 408 µs in the first pair, and 190 and 166 in the second.

## What is left

- The example gains 15 to 25%, and rests 20 to 30% more, which is not the small fraction that I was after. No one thing is now over a quarter of the cost.
- Rows are decoded into strings of their own, nine allocations each, and a leader decodes them twice.
- A commit copies a page of 4 KB in each view that it changes.
- Replicas that were built together wear out together, and are all rewritten within a minute or so.
