# Summaries of heavy terms

**Decisions:** with result caches off, the heavy terms of large segments have summaries: the states of facets, the best docs and the hidden docs. They are built in memory, from the heaviest term down,
and paid for by the searches that lacked them. With result caches on there are none. No format changed.

## The problem

With result caches off, a search counted every match for every facet, and tested every posting of its words against the view. On a shard of 33 million rows it cost 1.8 ms, most of it in the few searches for common words and large categories.

## What a summary is

| summary | covers | a search then |
|---|---|---|
| a facet's state, in the form that the aggregation cache saves | all of a term's docs, hidden or not, in a leaf's largest segments | subtracts the docs that do not match, and adds the other matches. If that does not prove the top, it counts the matches. |
| a champion list | a term in one segment | scores those docs, if enough of them are visible |
| the hidden docs, in some recent view | a term that one doc in 1,024 has, in one segment | looks up the docs that have changed since |

The first two depend on no snapshot, so old pins, a writer's own edits and rollbacks need no code of their own. The first serves any query whose matches are mostly one term's docs: a word, a keyword, either with a lax filter,
and a disjunction or `multi_match` in which it is the commonest.

**A summary is not a result cache.** A *shape*, such as "the top ten brands, by word of the title", is learnt from requests. Its terms are not: a sweep takes them in order of their docs, and a search keeps nothing about its own term.
Repeating one search summarises all heavier terms before its own, and a test checks that. Aggregations with a query of their own, and rounds that name groups, are not shapes. A restricted search uses no summary.

**Building has no thread.** A search that lacks a summary earns the sweep as many rows as it had to read, and builds what is then due. Nothing is built for a shape with fewer than 16 misses, or for a segment under 262,144 docs.
So at worst the counting doubles for a while, and one search may build the summary of the heaviest term. Summaries live in the cache's table, under its limit, and one shape takes at most a sixteenth of it.

## Figures

These are from the example `larkspur`, in µs of the thread's CPU for each search, with parsing and printing (about 85), and **with all the building**. There are 55 writes for every 100 searches, and a run has 50,000 searches.
The two builds of a pair ran at the same time and gave the same digest. Neither had LTO. The machine's load was 50 to 200 on 32 cores, and moved the time of parsing, which did not change, by up to 14% within a pair.

| before → after | the first 5,000 | the last 5,000 | all |
|---|---|---|---|
| caches off, 10 M rows, three seeds | 952 → 1,061; 662 → 693; 662 → 711 | 724 → 525; 625 → 388; 743 → 532 | 777 → 636; 621 → 456; 697 → 562 |
| caches off, 33 M rows, two seeds | 1,999 → 2,001; 1,644 → 1,680 | 1,635 → 899; 2,049 → 871 | 1,807 → 1,101; 1,750 → 1,010 |
| the same with a tenth hidden, as one leaf of 14, against `--no-summaries` | 1,787 → 1,821 | 1,496 → 1,102 | 1,667 → 1,111 |
| caches on, 10 M rows, three seeds | 774 → 676; 582 → 565; 509 → 608 | 377 → 351; 307 → 289; 332 → 332 | 479 → 472; 362 → 355; 380 → 385 |
| caches on, 33 M rows | 1,024 → 912 | 496 → 479 | 605 → 650 |

So with caches off a search becomes **about 1.4 times cheaper at 10 million rows and twice at 33 million**, after a few thousand searches that are up to a tenth dearer. The p99 of the last 5,000 is 1.7 to 3.1 times lower. The summaries took 6 MB
at 10 million rows, 12 at 33 million, and 24 with a tenth hidden. The sweeps were still running, at about a tenth of the time. The aim was 6 times with caches off and 3 times with them on, and neither is reached.

With caches on, two more pairs shared one core with `--turns`: 468 → 475 at 10 million rows, and 806 → 826 at 33 million, while parsing rose by 0.6% and 1.2%. That is as much as [two equal builds may differ](cache-misses.md),
and such searches only pass a few more branches. But both pairs point the same way, so a cost of about 1% is not ruled out.

By itself, without the summaries of hidden docs, searches 12,000 to 15,000 at 33 million rows went from 1,581 to 1,060. Those summaries then took finding the matches and the frequencies from 31% of the profile to 18%.
That step also made a search test a view after its other clauses, if the view hides few docs, which was 2.5% of the profile.

## Tried, and not built

- **Summaries for every search, built for all heavy terms at once.** An earlier attempt, whose code is lost, kept them for each segment and added unions by inclusion and exclusion. It made a shard of 33 million rows 4.1 times cheaper
  with caches off, not counting 50 s of building. But `slice` became 1.23 times dearer: a repeated search cost 30 to 50% more than from the result cache, and the building fell in the measured time.
- **Summaries with result caches on.** The cache computes the same states for just the terms that are asked for. A sweep can beat that only if it runs before the traffic, when no shape is known yet. So warm and cold searches gain nothing here.
  One kind does lose by this rule: a common word with a lax filter that never repeats is now cheaper with the caches off.
- **Finding a hidden doc's terms by analysing its text again.** It fails for text that is not stored, and is exact only while the analyzer is the one that wrote the segment. A term's share of the postings that searches read grows with the square
  of its docs, so a few hundred terms have most of them. Looking each changed doc up in those few costs about what analysing it would.
- **Folding hidden docs into the facets' summaries.** By the rows that it would save, we estimate a tenth with a tenth of the docs hidden. It needs a new sweep whenever enough has been hidden, which a small and busy index would never finish.
- **Unions from all their words' summaries.** States that keep only their top groups cannot be added up, as [the cache found](leaf-cost.md#counts-that-outlive-merges). A union starts from its commonest word, and counts the rest.
- **A union's hits from its words' champion lists.** Reading postings for the best docs is 16% of such a search, and under 2% of the mix.
- **A first pass that picks likely winners.** All lookups of groups together were 5% of the time with caches off.
- **Other limits.** Three times the pace, or four times the spare groups, changed the total with caches off by under 3%. With caches on, a `min_matches` of 128 or 1,500, or 40 spare groups, were within the 8% by which two equal runs differed.
- **A standing filter, such as "in stock", as part of a shape.** Browsing a category is now the dearest kind, because a tenth of its docs fail that filter and are subtracted each time. But a filter's values belong to the query.

## What remains

A merge of one of the largest segments, or another set of shards for the leaf, begins the sweeps again. Numeric terms and sorts by fields have no summaries.

## Can the tests fail?

Fourteen mistakes were planted, in the corrections, the keys, the renewal of hidden docs, the champion lists, the fallback and the rule for restrictions. Thirteen were caught at once.
The last took one term's hidden docs for another's, and now has a test. `tests/agreement` also repeats each search with caches off and small limits, including those of nested documents.
