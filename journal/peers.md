# The peers, and being fair to them

A ratio against a peer that was set up badly is worth nothing. This page has what we tried for OpenSearch and
PostgreSQL, and what we changed in the driver to compare them. [The benchmark's README](../bench/README.md) has the
set-up as it stands. Unless it says otherwise, the machine was shared and very busy, so only CPU time means anything.

## OpenSearch

It is 3.9.0, with Lucene 10.5 on JDK 25, put together from its Maven artifacts: the server, the Netty module, and the one that has `scaled_float`.

**Its database is PostgreSQL**, and not the stand-in. The stand-in can only scan for a search if Snapdex has an index on
the table, and teams run PostgreSQL anyway. The SQL that makes PostgreSQL a peer then also referees OpenSearch. The
feeder reads an outbox. Logical decoding would cost the database less, but the database's CPU is not counted.

**Settings.** One cluster of 2 M rows took 500 searches and 1,875 transactions a second, while we changed one thing
every 6 s, in random order, five times over. The figure is the nodes' CPU a search, indexing included.

| | median, ms | range |
|---|---|---|
| eager global ordinals, one thread a search, answered locally, no request cache | **4.06** | 3.93 to 5.53 |
| with concurrent segment search, the default | 4.58 | 4.39 to 4.82 |
| with global ordinals built on demand, the default | 4.74 | 4.31 to 6.49 |
| with adaptive replica selection, the default | 5.28 | 4.70 to 6.92 |
| with the request cache | 5.15 | 4.08 to 6.00 |
| with `execution_hint: map` for sellers | 4.94 | 4.33 to 6.30 |
| with it for sellers, brands and tags | 5.81 | 5.21 to 7.27 |

The ranges overlap, and an earlier four rounds, while the JIT was still busy, had ordinals on demand ahead (4.33 against
4.93). What we take from it is that nothing beat the first row. The request cache hit 856 times in 12,697, since every
refresh empties it.

**A wrong guess: that the least CPU gives the highest peak.** We ran that first row once at 10 M rows on an idle machine
of 32 AMD EPYC cores, with holds of only 24 s (commit 9a0f35c).

| with writes | request cache on | off, run second |
|---|---|---|
| searches/s a core, held | 53.8 | 66.0 |
| the same flat out, whatever p99 | 126 | 143 |
| CPU a search, ms | 9.9 | 8.8 |
| cores busy in the hold, of 12 | 6.4 | 7.0 |
| p99 at a fifth of flat out, ms | 86 | 64 |

The bulk load took 208 s, and the merge after it 66 s. The index took 200 bytes a row.

Its p99 is near the limit even at light load, so it peaks with almost half its cores idle. Splitting a search between two
threads, or sending it round a node that is busy, could then be worth their CPU. A busy machine cannot tell, so each run
now tries the four combinations and keeps the best. **That has not yet been run at 10 M rows on an idle machine.** The
first peak also came too soon: at 303 searches a second the nodes still used 7.6 cores, against 4.3 at 343 a minute
later. The warm-up, which was 33 s there, is now 80 s.

**Not tried.** Segment replication would spare two nodes their indexing, but not the third. More shards would shorten
the slowest searches at a cost in CPU, as concurrent search does; `--shards` tries it. Nor did we try derived source, a
star-tree index (which takes no updates), or another collector.

**How often it differs from its database**, in that run at 10 M rows:

| | differed | of |
|---|---|---|
| a search's total or facets | 32 | 200 |
| a search for a commit just acknowledged | 1,071 | 1,071 |
| a seller's search of their own edits | 38 | 38 |
| a search once writes had stopped and it had refreshed | 0 | 100 |

The last row was a surprise at first. With default settings, at 2 M rows, 21 of 100 differed **at rest, in a single
shard**: a count of 19 for 20, or a tenth brand that was not the tenth. Concurrent segment search cuts each thread's
terms to `shard_size` before it adds them up. With one thread the differences went. The check at rest now asks for a
large `shard_size`, since its job is to prove the feeder.

## PostgreSQL

The primary has the stores' cores for nothing, and three standbys have the nodes'. That is one machine more than the
others get for searching, but it keeps the cost of executing writes off the cores that are counted, as it is for them.
JIT and parallel workers are off on the argument that they add CPU to cores that are all busy; we did not measure that.

At 2 M rows and a fixed 200 searches a second, in one run, it spent 8.9 ms of CPU a search without writes and 12.0 with
them, and its p99 was over 130 ms even so. The table and its indexes took 503 bytes a row. Its standbys missed 39 of 206
commits that had just been acknowledged, and none of 200 other searches differed. At 10 M rows, as OpenSearch's database on
the idle machine, it loaded in 49 s and took 200 s to cluster and index. Its searches were not timed at that size.

## Finding a peak

The baseline's search doubled its rate from 50 a core, and when time ran short it took 30% off for a last try. It now
runs flat out for 5 s, which puts the first trial near the edge, and holds come down by 5% at a time. What makes small
steps affordable is giving a hold up early: once it has had the slow requests that it was allowed for 10 s later.

We thought of lowering the rate in the middle of a hold, so that no time is lost, and left it: a rate that follows
latency is no longer an open loop.

Sellers used to be timed on top of the peak itself. A peak that is found more closely has no room for 10,000 more rows a
second, so shoppers now go on at 80% of it. The baseline's figure for sellers is therefore not comparable.

## The driver

We expected to need an HTTP client of our own. On the idle machine, with a table of 20,000 rows so that the nodes could
keep up, the driver sent 45,000 searches and 1,875 transactions a second on 3.0 of its 7 cores, and began 99% of them
within 5 ms of when they were due. The stores used 2.2 of their 13. So the client and the cores stayed as they were.

## Real text

The first figures of `bench/run text`, in CPU ms a search, one run each, with 2 M rows and a facet of 1.33 M values. Snapdex
is as it stood at commit 3f0922f or a few minutes before, and OpenSearch had concurrent search on.

| kind | Snapdex | OpenSearch | mean matches |
|---|---|---|---|
| any of 10 to 50 words | **27.6** | 4.9 | 545,000 |
| any word of a sentence | **16.8** | 2.7 | 1,187,000 |
| any of 3 words, sorted by the keyword | **12.2** | 4.7 | 127,000 |
| any of 10 to 50 words, with facets | 56.6 | 147.4 | 523,000 |
| any of 3 words, with facets | 7.1 | 42.2 | 118,000 |
| all of 3 words, with facets | 1.8 | 10.8 | 5,300 |
| a phrase of 3 words | 1.8 | 2.5 | 2,600 |
| any of 100 keywords, with facets | 2.0 | 10.4 | 2,000 |
| a prefix and a range, with facets | 1.1 | 13.2 | 2,100 |
| 10 keys | 0.14 | 0.91 | 10 |
| mean | 12.7 | 24.0 | |

Snapdex lost wherever Lucene can skip most matches and Snapdex scored or compared them all. Larkspur, whose searches
nearly all have facets, had hidden that.
