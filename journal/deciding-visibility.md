# Four ways of deciding visibility

## The problem

A shard with 33 M live rows may hold 50 M dead versions, because a report pins them or cleanup is off. Fresh
searches should cost at most 1.15 times what they do on a clean shard, and the report at most 1.5 times.
[An earlier comparison](feed-against-copied-sets.md) timed the test of one match. This one times whole searches.

## The options

1. **Ids.** For each match, look its writer up among the uncommitted, then look for a side record, then look that
   one's writer up.
2. **Positions.** Write each commit onto its versions once. For each match, read where it began and ended.
3. **A bitmap.** Keep what is visible at the newest position. For each match, test a bit.
4. **History segments.** The bitmap, and merges also move the dead to segments that fresh searches never open.

All four ran the real executor, over real replicas, in commit be012d0. The first three shared one shard whose dead
stayed in place. The first two were flattered: they still had the bitmap for scans and for BM25's totals, plain
arrays for their stamps, and no commands or running sets to think of.

One shard of 3.3 M Larkspur rows and 4.95 M dead versions, from updates of random rows. 3,000 fresh searches of the
usual mix, with 4,122 matches on average in every case. Times are one thread's CPU, with the ways taking turns. The
machine was shared and very busy (a load average of 140 to 190 on 32 cores), so trust the ratios more than the times.

| way | ms a search | against clean |
|---|---:|---:|
| a clean shard | 0.55 | 1.00 |
| ids | 2.9 | 5.4 |
| positions | 0.99 | 1.80 |
| a bitmap | 0.66 | 1.21 |
| history segments | 0.56 | 1.02 |

Another pass over the same shards gave 1.19 for the bitmap and 0.96 for history segments.

## Why history segments

Only they meet the target. With the bitmap the test itself is nearly free, but the dead are still there: their
postings are decoded, and they lie between the live in every column.

They are not free. Making and keeping those 4.95 M dead versions took 120 s of seals and merges, against 70 s in
place. They pay some of it back on release, when a history segment is deleted without being read: 0.3 s of jobs to
get back to the clean size, against 7 s of rewriting.

## With pins

`crates/engine/index/examples/dead.rs` keeps the rest of the comparison. Each figure is against the clean shard, at rest,
and is the quickest of three tries (five for the report). The clean shard took 0.47 ms a search and 490 ms a report,
and had 5 segments.

| the shard | dead kept | live segments | fresh search | the report, at each pin | its first run there |
|---|---:|---:|---:|---:|---:|
| cleaned up | 0 | 5 | 1.03 | | |
| cleanup off | 4.95 M | 5 | 1.01 | | |
| 2.6% dead, left in place | 0.09 M | 8 | 0.98 | | |
| one pin, random updates | 2.56 M | 5 | 0.99 | 1.03 | 1.09 |
| two pins, updates in rounds | 4.95 M | 8 | 1.13 | 0.89 to 1.10 | 0.97 to 1.16 |
| five pins, 30% of the rows hot | 4.95 M | 6 | 1.07 | 0.96 to 1.01 | 0.99 to 1.17 |
| ten pins, random updates | 4.60 M | 5 | 1.03 | 0.99 to 1.11 | 1.06 to 1.16 |

The 1.13 is not the dead: that shard's live segments held none. It happened to stop with eight of them, none tiny.
A segment's cost to a search is mostly fixed, so this should matter less in a larger shard. We have not run this
comparison at 33 M rows.

## Old snapshots

A search at an old snapshot used to undo every commit since, each time. But what a part shows at a past position
never changes, so a part now remembers up to 16 such views until the horizon lets them go. On 1 M rows
(`examples/costs.rs`), the views 105,000 commits behind took 69 ms each time, and now take 3.6 µs after the first.
Beyond 16 old positions in use at once, the latest are worked out for each search, as before.

## Wrong guesses

- We expected the bitmap to cost about 1.5 times, as it had in a bare loop. In a whole search, most of the time goes
  to facets and hits, which only visible matches reach.
- We planned to label history segments by the pins that see them, and to merge only like with like, so that a report
  need not step over other pins' versions. With ten pins it does step over as many as it reads, and that cost it 11%
  at worst. So segments have no labels, and history segments merge like any others.
- We expected ids to cost more than ten times, as they had in the bare loop. It was 5.4, for the same reason as the
  first guess, and with the advantages above.
