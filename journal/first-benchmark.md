# The first time under load

## What was run

`bench/run` was the first thing to load a whole cluster heavily. The machine had 32 cores, and was shared with builds
and tests that kept its load average between 70 and 260. In `slice` at 10 M rows the nodes never got more than
about 4 of their 12 cores. **So no rate or latency here is a result.** The verdicts on answers, and the comparisons
made side by side, do count.

| run | load; build | outcome | checked by scan | wrong |
|---|---|---|---|---|
| `slice`, 1 M rows, 20 s holds | 3 s; 9 s | 2,655 searches/s held with writes | 41 | 0 |
| `slice`, 10 M, before the changes below | 32 s; 100 s | 288/s held with writes; no hold passed without | 43 | 0 |
| `slice`, 10 M, 45 s holds, after them and with cleanup | 51 s; 131 s | 827/s held with writes; seller's search p99 75 ms | 106 | 0 |
| `writes`, 10 M, 30 s holds | 68 s; 94 s | commit p99 was over 25 ms even at 10/s; stopped by hand | none | |
| `writes`, 1 M, at a fixed 6,000/s for 40 s | 7 s; 9 s | 5,680 commits/s, a second behind | 168 | 0 |
| `writes`, 1 M, 20 s holds | 4 s; 6 s | no hold passed: commit p50 was 8 to 10 ms and p99 mostly 27 to 35, from 95/s to 712/s | 172 | 0 |

In the five runs that ended, no request failed, and all 3,673 freshness probes and 339 sellers' totals were right.
At 10 M rows a search matched 12,000 rows on average and 210,000 to 250,000 at p99. A copy of the index took 100
bytes a row, a node at most 2.1 GiB, and a store 2.5 GiB. At 5,680 commits a second the stores used 0.8 cores among
them, and the feed cost each node 82 messages a second and 19 bytes a commit.

## A facet read the text of every term that it met

`perf` on a node at 10 M rows put a fifth of its time in turning ordinals into labels and adding those up: thousands
of brands in each part, to return ten. Now a share takes a floor from its parts' own tops, and reads only the terms
that could reach it (`crates/engine/search/src/counting/leaders.rs`; 8fef465). A facet on numbers labels only its largest groups.

CPU seconds for 3,000 searches of the example `larkspur` as it then was, at 10 M rows in 48 parts. Each pair ran at
the same time on one core; only the two figures of a pair can be compared.

| | one share: before, after | three shares: before, after |
|---|---|---|
| whenever some part has many terms | 5.71, 4.79 | 6.45, 6.86 |
| only when most terms lie outside the parts' tops (7ba62cc) | 5.87, 4.84 | 9.50, 9.35 |

The first rule was a wrong guess. With several shares each may send a thousand spare terms, so finding the floor read
most of the texts, and then they were read again. Such searches still gain nothing.

The first draft also kept every part's reader open until the end, to borrow their texts. That would have kept appends
out of each tail for a whole facet, and commits wait for appends. Each step now opens its own.

## A large merge could stall the log

After the build in `writes`, while merges ran, commits took 50 to 500 ms at any rate, however low. A segment was synced
once, at its end. We tried that by itself: one thread appends 2 kB and syncs, while another writes 600 MB.

| the large file is synced | worst small sync, ms | time to write, s |
|---|---|---|
| at its end | 225, 259, 265 | 0.9, 0.6, 0.6 |
| every 8 MB | 16, 23, 22 | 0.8, 0.9, 0.8 |

Segments are now synced every 8 MB (ad40fae). It is not shown that this was the whole of what we saw: a later run had
ten seconds of such commits too, and other programs were writing to the same disk.

## Replacing a checkpoint stopped commits

This one was found by reading. A store renames its new checkpoint over the old on the thread that applies the log, and
the old one was 1.2 GB. Renaming over a file of 1 GB took 556 ms, or 5 ms if the old file was still open. It is now
held open, and closed on another thread (6e6c8f8).

## What the driver got wrong

- **One stall dragged the rate from 59 a second to 10.** A hold that could no longer pass ended at once, and the next
  began 10% lower, inside the same stall. A step now runs for at least a sixth of its length, and traffic waits for
  the build's merges.
- **Too few answers were checked.** A scan of 10 M rows took so long that only six shoppers' searches were. Its profile
  is flat, and it is meant to be plain. So one scan now checks the totals and facets of 24 searches.
- **The report's period shrank with the hold,** and in a short run reports were most of the work.

## Left as found

- **The build** took 10 to 13 µs a row for one shard, with 1.3 of a node's 4 cores busy. A stream has one batch in
  flight, so encoding, syncing and indexing take turns. Overlapping them is the thing to try.
- **The finance report** took 2.6 s at the median, at 10 M rows, on one thread. At 50 M it may not fit its 10 s.
- **A search cost about 2 ms of CPU** at 10 M rows, and the target allows 1.3 ms at 50 M. What is left is mostly
  loading columns for each match, so the next gain must come from not visiting matches.
- **With 60 shards a search cost about 6 ms.** A node then has some 150 parts, and looking words up in their
  dictionaries is the largest single item.
- **Commits share a node's cores with searches as equals,** and wait for the searches that are reading a tail. Whether
  that breaks 25 ms needs a quiet machine to say.
