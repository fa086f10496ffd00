# Benchmark runs before `86db9f1a`

These are the runs behind [the manual's figures](../docs/performance.md), each with its commit.

Flat out, a search costs Snapdex 13 times less CPU than OpenSearch 3.9 on the [Larkspur benchmark](../bench/README.md), or 7.4 times with result caches off on both.
That is our own mix, which Snapdex was tuned on. The ratio is 8.4 on [varied requests](#varied-requests) and about 5 on [real text](#real-text), and an outside review measured
2.5 to 6 on three workloads of its own. [Some goals are missed](#where-snapdex-loses), and [some things are not measured yet](#not-measured-yet).

## The method

`bench/compare` runs `slice` on each system in turn, three times. Both get the same rows, searches and 1,875 write
transactions a second, on three nodes of four pinned cores with a full copy each, sorted by category, with every commit
synced. The figure is the highest rate that is held for 60 s with p99 ≤ 100 ms, over those twelve cores.

OpenSearch keeps its refresh each second and its approximate totals, and has its database on other cores.
[The journal](peers.md) has the settings that were tried for it. The machine was a virtual one with 32 AMD EPYC
cores that ran nothing else, but whose host kept it waiting for 2 to 10% of the CPU that it used. Snapdex was at commit
`206381d`. All six runs are below, and share one seed. Their digests are in
[`bench/results/slice-10m.jsonl`](../bench/results/slice-10m.jsonl).

## Against OpenSearch

| searches a second a core, under writes | Snapdex | OpenSearch | medians | our worst against its best |
|---|---|---|---|---|
| result caches on | 1,882; 1,603; 1,540 | 58; 90; 77 | 20.9× | 17.1× |
| result caches off | 857; 912; 920 | 68; 50; 68 | 13.4× | 12.6× |

OpenSearch's p99 is near the limit even at light load, so it peaks with about a third of its cores idle, and the limit on p99
flatters us somewhat. Flat out, whatever the latency, the medians differ by 13.0× with caches and 7.4× without.

![p99 of searches against their rate, for both systems](../docs/latency.svg)

| | Snapdex | OpenSearch |
|---|---|---|
| the nodes' CPU a search, writes included, ms | 0.47; 0.53; 0.53 | 10.5; 7.4; 8.7 |
| the same with result caches off | 0.94; 0.91; 0.87 | 10.8; 11.3; 10.1 |
| building the index, s | 48; 43; 39 | 223, in one load |
| bytes a row on disk, once built | 88 | 200 |
| the same at the end of a run | 96; 98; 95 | 217; 223; 226 |
| a node's peak memory, GiB | 2.0; 2.1; 2.0 | 9.2; 9.3; 9.3, with 8 set aside as heap |
| sampled answers that differed from the database's | 0 of 414 | 172 of 600 |
| searches that missed a commit just acknowledged | 0 of 6,461 | 10,659 of 10,659 |

Both builds leave merges to follow, which are not counted: 71 s for OpenSearch, and about 25 s of CPU a node for Snapdex.
Without `_source` the index took 56.6 bytes a row once built, in a separate run. A node's heap was about 7 bytes a version
once built, and 63 at the end of a run, which includes up to 512 MiB of caches, or 51 bytes a version.

[The baseline](baseline.md) held 285 and 259 searches a second a core. That is a sixth of the figure above,
but it was measured on another machine, with a cruder search for the peak, and not in turn with these runs.

## Against PostgreSQL

PostgreSQL 15 answers each search in one statement, with GIN and `GROUP BY`, on three standbys. These are three runs of
each in turn, with Snapdex at `dbdac27`, on a host that kept neither waiting. The digests are in
[`bench/results/postgres-10m.jsonl`](../bench/results/postgres-10m.jsonl).

| | Snapdex | PostgreSQL |
|---|---|---|
| searches a second a core, at p99 ≤ 100 ms | 1,660; 1,901; 1,892 | none: p99 is 250 to 520 ms at ten searches a second |
| the same flat out for 5 s, whatever the latency | 1,749; 2,004; 1,606 | 22; 29; 21 |
| the median search at light load, ms | 1.9 | 2.7 to 3.6 |
| building the index, s | 43; 40; 46 | 197, in one load of one copy |
| bytes a row on disk | 88 | 478, with the table |
| searches that missed a commit just acknowledged | none | 162 of 1,276 |

Flat out, the medians differ by 81×. PostgreSQL's usual search is quick. A common word is not, since each match is
fetched from the table to be counted. Only its standbys are stale: the primary would be exact.

## Real text

`bench/run text` has 2 M passages of English, text keys, a facet of 1.3 M values, and no repeated search. These are three runs
of each system in turn, with result caches off, at commit `a84e0e8`. Sixty of Snapdex's answers were checked, and none was wrong.

| the node's CPU a search, ms | Snapdex | OpenSearch | medians |
|---|---|---|---|
| a prefix and a range, with facets | 0.52; 0.45; 0.38 | 9.2; 9.0; 8.2 | 20.2× |
| any of 3 words, with facets | 4.8; 3.4; 3.2 | 38.1; 33.7; 28.9 | 9.8× |
| any of 100 keywords, with facets | 0.91; 0.78; 0.56 | 8.9; 7.5; 7.2 | 9.6× |
| any of 3 words, sorted by a keyword | 0.56; 0.47; 0.42 | 4.3; 4.0; 4.0 | 8.7× |
| any of 10 to 50 words, with facets | 15.5; 13.2; 11.6 | 120; 110; 103 | 8.3× |
| all of 3 words, with facets | 1.6; 1.4; 1.3 | 9.4; 9.4; 8.6 | 6.9× |
| 10 keys | 0.23; 0.20; 0.17 | 0.75; 0.76; 0.68 | 3.8× |
| a phrase of 3 words | 1.5; 1.3; 1.3 | 2.3; 2.2; 2.1 | 1.6× |
| any of 10 to 50 words | 2.5; 2.3; 2.3 | 3.8; 3.7; 3.4 | 1.6× |
| any word of a sentence | 2.3; 1.9; 1.8 | 2.4; 2.3; 2.0 | 1.2× |
| mean | 3.0; 2.5; 2.3 | 19.9; 18.3; 16.8 | 7.2× |

The dearest kind rules the mean. As a geometric mean of the ratios it is 5.1 times.

## Varied requests

[`bench/run varied`](../bench/README.md#varied-requests) sends 66 kinds of request to 10 M rows in four tables, under writes and with result
caches off. At commit `648d60a`, the geometric mean of OpenSearch's CPU per search over ours is **8.4**, and **3 kinds are below 3**.
The goal is a mean of 10 and no kind below 3, so it is **not met**. The CPU of the writes is subtracted from both. With it left in, the mean is 8.8.

These are all three runs of each system, taken in turn on a machine of 32 AMD EPYC cores that ran nothing else. Each pair had a new random seed. A kind's
ratio is its median over the pairs. Every kind's figures are in [`bench/results/varied-10m.jsonl`](../bench/results/varied-10m.jsonl), and
`bench/run varied --compare` prints them from there.

| | first pair | second | third |
|---|---|---|---|
| geometric mean of the ratios | 9.1 | 7.8 | 8.4 |
| the same with the writes' CPU left in | 9.6 | 8.2 | 8.8 |
| kinds below 3 | 3 | 3 | 3 |
| seconds for which the machine's host kept its cores waiting: Snapdex; OpenSearch | 1; 20 | 0; 0 | 1; 0 |

Of Snapdex's answers, 198 were checked against a scan, and none was wrong. The two systems' totals agreed.

At `1f5f1a8` the mean was 5.1 (4.8; 5.2; 4.9), 14 kinds were below 3, and the lowest was 0.36. Those runs had other seeds and another machine of the same type.
As geometric means over all kinds and runs, Snapdex's CPU per search fell from 3.6 to 2.4 ms, and OpenSearch's rose from 18 to 20 ms. So part of the gain is not ours.

| family | kinds | geometric mean | lowest | highest |
|---|---|---|---|---|
| `shop` | 18 | 7.7 | 3.7 | 90 |
| `dashboard` | 10 | 8.1 | 5.3 | 12 |
| `workload` | 13 | 12.4 | 3.8 | 486 |
| `report` | 9 | 7.0 | 3.7 | 10 |
| `text` | 8 | 4.5 | 2.3 | 21 |
| `random` | 8 | 12.7 | 7.4 | 36 |

| kinds below 3 | what it asks | Snapdex, µs | OpenSearch, µs | ratio |
|---|---|---|---|---|
| `text/phrase` | a phrase of 2 to 4 words in long texts | 2,658; 2,921; 2,486 | 6,060; 7,041; 5,733 | 2.31 |
| `text/any_word` | any of 2 to 5 words | 928; 1,276; 898 | 2,363; 4,932; 2,326 | 2.59 |
| `text/all_words` | all of 2 to 4 words | 566; 662; 545 | 1,435; 2,558; 1,557 | 2.86 |

In these three, OpenSearch may stop counting at 10,000 matches, while Snapdex counts them all. Two more kinds were below 3 in the second pair only:
`shop/searchkick_search` (2.41) and `shop/sort_by_array` (2.92). The highest ratios are cases that OpenSearch handles badly, such as paging against the index's own order.

## Requests that should cost about the same

`bench/run cliffs` sends groups of requests that differ only a little, to 3 M rows with the caches off. These are three runs at `a6b5b1e`, each on its own virtual machine of 8 cores.
The machines differed in speed. None of the 75 checked answers was wrong.

| ms of CPU per search | first | second | third | worst ratio; goal |
|---|---|---|---|---|
| a brand facet; in a `filter`; with `missing`; with `min_doc_count: 0` | 2.5; 5.9; 4.7; 3.3 | 4.0; 9.3; 7.9; 3.9 | 3.7; 8.9; 7.3; 3.8 | 2.4; 3 |
| `terms` with a `sum`; with a `max` | 6.6; 8.4 | 7.3; 8.9 | 13.0; 12.5 | 1.3; 3 |
| `range`; with a `sum` | 3.9; 6.8 | 3.9; 9.1 | 4.8; 8.7 | 2.3; 3 |
| 200 buckets with a `filter` on a range; on a prefix | 9.7; 15.1 | 14.0; 22.9 | 10.4; 21.2 | 2.0; 3 |
| page 1 sorted by brand; page 2 | 0.70; 1.40 | 1.11; 2.88 | 1.16; 1.80 | 2.6; 3 |
| sorted by price; by condition and price; by tags | 0.26; 0.32; 0.23 | 0.33; 0.49; 0.30 | 0.24; 0.45; 0.33 | 1.9; 3 |
| the finance report; after one rolled-back row dated 9999 | 60; 73 | 96; 97 | 87; 103 | 1.2; 3 |
| with 16 pins open; with 17 | 0.45; 0.51 | 0.84; 1.15 | 0.73; 0.58 | 1.4; 3 |
| a shopper; a seller after editing 500,000 rows | 0.37; 0.54 | 0.62; 0.87 | 0.75; 0.80 | 1.5; 2 |
| with 1 pin open; with 1,000 | 0.41; 0.71 | 0.96; 1.14 | 0.80; 1.10 | **1.7**; 1.2 |

The last goal is missed, by 0.2 to 0.3 ms per search. Only about 64 views of each part are cached, so a search at another pin [makes its view](cached-views.md) from the nearest of those.

## Before and after the engine was rewritten

These are three short runs of each commit in turn, on a machine of 32 cores that ran nothing else. The holds are shorter than the 60 s that a result needs.

| | `7927e99` | `26cf28c` |
|---|---|---|
| `slice`, 3 M rows, 12,000 searches per second for 15 s: the nodes' CPU per search, ms | 0.51; 0.49; 0.50 | **0.58; 0.59; 0.59** |
| the same: search p99, ms | 5.0; 4.4; 4.5 | 4.9; 4.8; 4.8 |
| `writes`, 26,000 transactions offered per second for 30 s: commit p99, ms | 34.6; 36.4; 30.2 | **15.0; 19.3; 13.9** |
| the same: search p99, ms | 31; 33; 28 | 35; 43; 32 |

So a Larkspur search of a small index cost 17% more CPU after the rewrite. At [full size](scaling-runs.md) it cost about a third less.
No answer of `slice` was wrong. The runs of `writes` were stopped before their answers had been checked.

The cause was [waking threads](fewer-wake-ups.md), and not the engine. This is the same comparison since that was mended:

| `slice`, 3 M rows | `7927e99` | `f11b3d9` |
|---|---|---|
| 12,000 searches per second: the nodes' CPU per search, ms | 0.52; 0.50; 0.52 | 0.50; 0.49; 0.51 |
| the same: search p99, ms | 4.8; 4.6; 4.8 | 4.9; 4.8; 5.1 |
| the same: commit p99, ms | 10.5; 10.5; 10.2 | 6.9; 7.0; 8.1 |
| searches per second in the first 1.25 s, flat out with empty caches | 28,000; 32,200; 30,600 | **28,500; 27,200; 26,600** |

So the steady cost is level again, or a few percent lower. But a node with empty caches serves 11% fewer searches than it did, and 17% in the same comparison at `fd95342`. We have not found why.

The last comparison was made after the renaming. Each run had a new seed, and no request failed.

| `slice`, 3 M rows | `7927e99` | `aa04004` |
|---|---|---|
| 12,000 searches per second: the nodes' CPU per search, ms | 0.49; 0.51; 0.51 | 0.49; 0.49; 0.48 |
| the same: search p99, ms | 4.5; 5.0; 5.0 | 4.8; 4.7; 4.6 |
| the same: commit p99, ms | 9.9; 10.4; 10.4 | 7.2; 7.0; 6.7 |
| searches per second in the first 1.25 s, flat out with empty caches | 31,700; 29,300; 27,100 | **24,800; 26,400; 25,500** |
| answers checked; wrong | 252; 0 | 252; 0 |

Searches at a steady rate are no slower, and commits are faster. With empty caches, the median rate is still 13% lower.

## Writes, dead versions and memory

**Writes cost `slice` 32%, against a goal of 20.** That is one short run with 3 M rows at `f11b3d9`, on a machine that ran nothing else. It held 4,181 searches per second per core without writes
and 2,824 with them, at 0.22 and 0.32 ms of CPU each. The holds were of 7 and 20 s.

The rest of this section was measured on a shared machine, with the two sides taking turns. There, two nodes of four cores each held 3 M rows, and one took 1,875 transactions per second. They took 24 turns of one second with 48 clients, and
then changed places. A search cost 157 and 160 µs without writes, and 218 and 216 with them. The rate fell by 14 and 11%. Of the 58 µs, 20 to 25 are for taking the writes in. About 30 are in the search, which has
more parts to read and hidden docs to skip.

**Dead versions cost nothing that can be measured.** One run of `bench/run dead` at `a6b5b1e` had 33 M live rows and 50 M dead versions, with its files in memory. Fresh searches took 0.995 times the clean shard's CPU with all of
them pinned, and 1.003 with cleanup off, against a limit of 1.15. The report took 1.02 and 1.14 times at the two pins, but 3.6 and 11 times when it was first asked at each.

## Since then

The comparisons above are of older commits. These runs are at `4fb5568`, at 10 M rows on a machine of the same size, and
none gave a wrong answer. They are **single runs** unless more are listed.

| `slice` | with the stand-in | with PostgreSQL and the extension |
|---|---|---|
| searches a second a core, under writes | 2,424 | 2,945 |
| the nodes' CPU a search, ms | 0.37 | 0.31 |
| searches a second a core, without writes | 3,523 | not run |

The two runs had one seed, but only the stand-in's began with a part without writes, so do not read much into PostgreSQL's lead.
At a fixed 20,000 searches a second, one run straight after the other, `dbdac27` took 0.52 ms of CPU a search with p99 at 35 ms,
and `f9735bd` took 0.46 with p99 at 10.

| `writes`, three runs | first | second | third |
|---|---|---|---|
| commits a second, held for 60 s | 23,743 | 22,151 | **5,734** |
| their p99, ms | 21.9 | 24.4 | 21.8 |
| seconds for which the machine's host kept its cores waiting | 5 | 18 | 121 |

| `bench/pgbench`, at `a84e0e8` and `4fb5568` | no index | Snapdex | GIN |
|---|---|---|---|
| transactions a second | 38,486; 36,128 | 25,519; 23,270 | 35,640; 31,937 |
| added to the median at 1,875 a second, ms | | 2.4; 2.6 | 0.1; 0.1 |
| added to p99, ms | | 4.4; 4.6 | 0.1; 0.1 |

## Writes

These are all the runs of `bench/run writes --rate 26000` at `de48720`, on a machine of 32 AMD EPYC cores that ran nothing else. Each had a new seed, 10 M rows and 500 searches
per second, and held the rate for 60 s. Two in a hundred transactions roll back. The goal of 25,000 commits per second at a p99 of 25 ms was **met in all three**. We did not seek the peak.

| | first | second | third |
|---|---|---|---|
| commits per second | 25,506 | 25,481 | 25,445 |
| commit p50; p99, ms | 7.4; **14.4** | 7.6; **13.8** | 7.8; **15.6** |
| the worst second's p99, ms | 128 | 34 | 179 |
| search p99, ms | 27 | 28 | 30 |
| cores busy: nodes; stores | 9.6; 6.1 | 9.8; 6.2 | 10.0; 6.3 |
| a commit of 5,000 rows, median ms | 49 | 53 | 52 |
| answers checked; wrong | 94; 0 | 94; 0 | 94; 0 |
| seconds for which the machine's host kept its cores waiting | 5 | 6 | 8 |

Earlier commits missed it: `4fb5568` in the table above, and `c4ae177` with a p99 of [83, 93 and 355 ms](commit-stalls.md#on-one-machine).

## Why it is fast

- [Matches are found first, and hits picked from them by bounds](matching-and-hits.md).
- [A total is counted from the index where it can be](counting-matches.md), and then only the page's matches are found.
- [All aggregations run on blocks of docs with dense bucket ordinals, in one pass for each round](one-aggregation-engine.md).
- [Each step on a block is vectorised, and zone maps and postings let it skip rows](aggregation-kernels.md).
- [Counts are cached, and corrected by the matches that came or went](cached-counts.md), so writes do not empty the cache.
- [So are a segment's matches, and a word's count and best docs](notes.md).
- [Long searches give way to short ones](serving-a-search.md).

## Where Snapdex loses

| goal | measured |
|---|---|
| Writes cost searches at most 20% | **32%**: see [above](#writes-dead-versions-and-memory). |
| 25,000 transactions per second at commit p99 ≤ 25 ms | [Met on one machine](#writes). On separate machines p99 was **64 ms**: see [scaling-runs.md](scaling-runs.md#the-leading-store-since-then). |
| The feed's cost does not grow with a node's shards | Idle replicas add next to nothing, but the same writes cost **3 µs a commit over 3 replicas, and 12 over 120**. |
| 16 bytes of heap a version | It grows by 5 a version in a build and 12 in a merge. But a build's buffers add **255 MiB** for one replica, and 1.5 GiB for 24. See [the journal](what-a-write-costs.md#writing-segments). |
| 60 bytes a row without `_source` | 57 once merged, but **77 to 84** when the index first answers. [Column sketches](bitmaps-and-max-score.md) have since added about 3.3, and [bands for dates](counting-matches.md) 2.8, so **the goal is probably missed once merged too**. |
| On varied requests, 10 times less CPU than OpenSearch, and no kind below 3 | **Missed**: 8.4, and three kinds are below 3. See [above](#varied-requests). |
| An indexed table in PostgreSQL takes 70% of a plain one's writes | **66% and 64%**. |

Two goals were met in the last run, and only narrowly or not at all in the earlier one. A seller's search after a 1,000-row edit had
a p99 of 26 ms (44 earlier), against 50. Beside 100 open bulk edits, shoppers' CPU was 1.02× and their p99 1.07× (1.11× earlier, and
1.55× over all its steps), against 1.10×. Chance alone moves that p99 by 6 to 18%.

- **Commits are slower than PostgreSQL's alone.** Under 20,000 searches a second the median takes 6 ms, against 1 to 2 beside
  OpenSearch, where a commit waits for no index and no other copy.
- **An OR of common words with no facets** is little better than a tie. Lucene skips most matches if no exact total is asked for,
  and Snapdex counts them all. See [above](#real-text).
- **Many small shards.** Each segment costs a search a few microseconds, so 10 M rows in 60 shards cost about ten times
  what they do in one.
- [Some shapes of request](../docs/limits.md#speed) have no fast path.

## Not measured yet

- `slice` at 1 M rows, and at 50 M beside a peer. [Alone at 50 M](scaling-runs.md#one-nodes-share) it held 802 to 1,075 searches a second a core, against a target of 750.
- The baseline's commit, and OpenSearch, in turn with the latest commit.
