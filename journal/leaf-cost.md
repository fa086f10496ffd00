# What a leaf request costs at full size

**Decisions:** a query's counts are cached in two entries, of which one lasts for hours. Disjunctions share the entry of their commonest word.
The first matches of a sorted page are cached. Segments grow to 20 million docs. Counts are not stored with segments, and the cache's policy stays as it was.

## The problem

At 2 billion rows a search cost 31 ms of CPU over 14 leaf requests, and the target needs about 20. In one long run the cache's hit rate fell from 76% to 63% for a
minute. The finance report had a median of 2.3 s, although it should have been cached.

## How it was measured

The example `larkspur` now stands for one leaf. It has two shards of 33 M rows from a table of 2 billion, and seals and merges what is written. It takes only the queries
that would keep to one of three copies, and has the full size's writes per search and cache per row. A real leaf has 4.3 shards.

`cargo run --release -p snapdex-search --example larkspur -- DIR --rows 66000000 --table-rows 2000000000 --shards 2 --writes 55 --cache-mib 1800 --leaf-of 14 --copies 3`

The machine was shared, and one binary's CPU time moved by a quarter from minute to minute. So each comparison below is of **two processes on one core at the same time**, by
their own CPU time. Each is one run. The segments were in `/dev/shm`, which has no huge pages. Compare figures only within a pair. **None of this has been run at full size.**

## Where the time went

This is `9fc3e5f` alone, after 500,000 searches, with its segments on a disk. Temporary timers gave the phases.

| kind | share of the requests | share of the CPU | where it went |
|---|---|---|---|
| one word | 31% | 29% | 400 µs on a hit, of which 74 compared the entry's docs with the matches |
| any of several words | 2% | 22% | Half of those with facets missed, at 4.4 ms. A hit took 2.7 ms, mostly to list and rank the union. |
| two words, or a phrase | 34% | 22% | intersecting postings, and counting each word's visible docs |
| a word with filters | 15% | 12% | reading the price and the stock of each candidate |
| a category, sorted | 12% | 10% | a third went on sorting the same page again |
| one seller | 5% | 6% | the same |

Otherwise the profile was flat. Counting a row costs 20 to 50 ns for five facets, and about 70 with the tags and the sellers. With those, a union of two common words takes over 100 ms when it misses.

## Counts that outlive merges

An entry covered every segment that was over a 32nd of the largest. After ten minutes of writes, the segment that takes them in is that large. It is merged again whenever it has grown by a third,
and **each such merge, in any of a node's shards, ended every entry on the node.** All shards are written alike, so they reach that point together. This would explain the minute of misses, but we have no record of that run's merges.

Now a *full* entry covers only the largest segments, and a *recent* one is made from it by corrections (`search/cache/counts.rs`). A merge ends only the recent one. Here writes are 11 times as frequent, so that a merge comes after 68,000 searches:

| mean; p99, µs | before (`9fc3e5f`) | after (`a9be72e`) |
|---|---|---|
| searches 60,000 to 65,000 | 617; 4,480 | 587; 4,065 |
| 70,000 to 75,000 | 965; **12,775** | 685; **4,798** |
| 80,000 to 85,000 | 727; 6,703 | 504; 3,996 |
| aggregations counted in full, over 100,000 searches | 80,055 | 68,050 |

The same mechanism does two more things.

- **A leaf that is given more shards** starts from the entry that it has for some of them. One that is given fewer still counts afresh, since it may not read the others' segments.
- **A disjunction uses the full entry of its commonest word, and makes it if it is missing.** It could borrow that entry before. But queries keep to their own nodes, so two times in three the word's entry was on another.
  The union is no longer listed either: it is the word's hidden docs and the matches that lack the word. With no merge in the run, such queries went from 5.3 ms to 3.7, and their p99 from 52 ms to 29.

A word's entry now keeps its hidden docs in place of its matches. After the same 200,000 searches the cache held 495 MB, where it had held 811.

We did not build **an entry for each segment**, which would survive any merge. A top keeps only its largest groups, and a group must be in every segment's list for its count to be exact. For sellers that means nearly whole lists. For
the same reason a union is not put together from the tops of all its words: one word's top brand is seldom in another's list. About one union in fifteen still has to count a facet again because of that.

**Rewriting a large segment still ends all of a node's entries.** That is a cold start for counts, and comes when a fifth of the segment is dead: every five hours or so at the target's writes.

## Larger segments

Each segment costs a search some lookups, a filter and a few cache misses for each note. A shard of 33 M rows had four large ones.

| large segments in a shard | mean, µs | p50 | paired with four |
|---|---|---|---|
| two (`b03b0f6`) | 411 | 234 | 466; 275 |
| one, on a disk (not committed) | 349 | 203 | 388; 245 |

Two gained as much as one, within the noise. With one, three merges at once would need 9 GB of spare disk, which the target's machines hardly have. The price of two is one more rewrite of most rows after a build, at about 2 µs each.
A merge of that size outlasts the benchmark's test for a settled index, which now asks the nodes whether they are merging.

## The first matches of a sorted page

They are kept for each segment, hidden or not, once sorting has cost about as much as finding them (`search/hits/first_docs.rs`). Cached matches that lie close together are also kept as bitmaps. Together (`eb566c0`)
those took a sorted category from 699 µs to 460, and a seller's listings from 850 to 699.

## All together

The later commit also has that day's faster matching and aggregation, and its figures include 8 µs of the root's work, which the earlier lacks. These are searches 150,000 to 200,000.

| mean; p99, µs | `9fc3e5f` | `ca2d928` |
|---|---|---|
| one word | 496; 2,017 | 410; 1,798 |
| two words | 329; 1,945 | 277; 1,813 |
| any of several | 5,259; 41,903 | 3,020; 27,682 |
| a word with filters | 402; 2,834 | 329; 2,284 |
| a category, sorted | 403; 972 | 341; 813 |
| one seller | 758; 2,182 | 464; 1,473 |
| **the mix** | **528; 3,864** | **403; 2,739** |

## Not built

**A policy that weighs CPU saved per byte.** We first measured what any policy could gain. With 100 MiB in place of the 320 that the run would fill, the mix cost 396 µs against 374. So the present policy loses 6% when two thirds
of the entries do not fit. Most entries save time in proportion to their size, which leaves only frequency to tell them apart.

**Counts stored with a segment.** A cold process and a warm one shared a core, and we compared how many searches each did.

| the cold one's searches so far | 5,000 to 10,000 | to 15,000 | to 20,000 | to 40,000 |
|---|---|---|---|---|
| its rate, as a share of the warm one's | 65% | 73% | 83% | 82% |

A node at the target takes about 15,000 requests in its first ten seconds, so the engine alone should then be past 70%. That holds only while queries keep to their nodes. What is left is a long tail of middling words, which counts for the heaviest would not cover.
Replaying popular queries at start-up would do the same work that the first seconds of traffic do.

**An index of the words of hidden docs.** Counting a word's visible docs is about a tenth of all the time. Such an index would save most of that, but would have to analyse the text of every dead version again, and could take a gigabyte on a node.

## The finance report

Over 66 M rows it takes a leaf about 390 ms when it is counted, and 21 ms from the cache. The root takes another 150 ms for 14 leaves. We found three reasons why it was slower at full size, by reading the code:

- Its entry was lost with every merge above, and whenever a leaf's shards changed. One cold leaf in 14 is enough.
- No entry could be larger than 32 MiB, and the report's takes a bit for each of a node's rows. That was only just enough. The limit is now 256 MiB.
- Long searches were meant to share a quarter of a busy node, but each was held to a quarter of *one core*. A lone report now gets a whole core.

So a cold report should take 1 to 2 s at full size. We did not spread it over cores.

## A seller's search

It does not miss a cache that a shopper's would hit: it asks for a tag that only its own rows have, and has too few matches to be cached. A writer's view is a branch of the others, so it can use any entry. Larkspur is routed by its key,
so this search must visit every shard. One that names a routing value [does not](cluster-cost.md#nearby-replicas-and-the-routing-column).

On three small nodes under 3,000 transactions per second, by the clock of a busy machine, the medians of 16 were 8.0 ms straight after an edit of 600 rows, 5.2 ms for the same search again, and 2.8 ms for a fresh search with no matches. So there is no hidden wait.
Its 46 ms at full size were a shopper's 38 and little more, and will fall only with those.

## Wrong guesses

- *That the cache was too small, or kept the wrong things.* It was being emptied.
- *That the mean was in the misses.* In a warm cache with no merge, misses outside the disjunctions were about a tenth of it.

## Can the tests fail?

Ten mistakes were planted by hand. Six were caught at once. Three got tests that now catch them: a top that was saved again without its bound, a flushed page that was corrected, and a partitioned state that was saved after corrections.
The last compared the hidden docs of two different words, which takes a collision of keys.
