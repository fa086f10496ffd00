# What a leaf costs with caches on, and the storefront's cliffs

**Decisions:** summaries stay off the default path. Two vector loops lose their calls. Boosted and pinned ids are scored apart from the other matches, a `function_score` over filters
skips zones by their bounds, and a JSON object is taken apart once. **A leaf became 8% cheaper, where the aim was three times.**

All figures are a thread's CPU time in the example `larkspur`, on a machine with a load of 80 to 200 on 32 cores. Both sides were built with `lto = "off"`, and gave the same digests.

## A leaf under writes

This is one shard of 33 million rows with a tenth hidden, as one leaf of 14, with 55 writes per 100 searches, at about the 20,000th search.

| % of the leaf's reply | |
|---|---:|
| counting rows for an entry that the aggregation cache lacks | 30 |
| other aggregating: corrections, saving and replies | 24 |
| ranking, sort keys and `_source` | 21 |
| matching | 11 |
| testing terms' docs against the view | 10 |

We had guessed that updating heavy terms' hidden docs and champion lists would matter. The first is about 1%, and building the second is 2%. Nearly all the testing is of terms that are new to the cache or too rare for it,
which a sweep from the heaviest term down would not reach. The misses are such words too, and this mix has no common word with a lax filter. So we built none of the three kinds of summary for the default path.

The profile did show calls inside two AVX-512 loops: `array::from_fn` for each row of an array field, and `memmove` for each word of a bitmap that becomes docs. The two were removed together, and were not timed apart.
Each pair shared one core with `--turns`.

| mean µs per search | before | after |
|---|---:|---:|
| 33 M rows, the first 15,000 searches, as one leaf of 14 | 959 | 884 |
| the same as the only leaf, two seeds | 877; 918 | 803; 841 |
| 10 M rows, 15,000 searches after as many | 469 | 449 |

The median gained only 1 to 4%, and the p99 5 to 10%. **A build with LTO may inline those calls by itself, and gain less. That was not measured.** `lto = "off"` also ends inlining between one crate's codegen units,
and the profile still has `Vec::resize`, `partition_point` and `Zip::new` as functions of their own. [The last full-size run](where-the-time-goes.md) was built without LTO, so the next should have it.

| tried | result |
|---|---|
| finding hidden docs without prefetches when a block lies in one page of the view | 817 µs with it, and 818 without. Removed. |
| one codegen unit for each of the two engine crates | We stopped the build after nine minutes, so there is no figure. |

## The storefront's shapes

Result caches were off. Each figure is the mean of three requests, in ms.

| | 300,000 rows | 3 million | how |
|---|---|---|---|
| 500 ids in `should` clauses | 195 → 11 | 1,703 → 8.3 | Rare clauses' docs are scored first. The rest fall into tiers without those clauses. |
| 500 ids in `pinned` | 663 → 9.1 | 6,031 → 9.2 | The other matches are collected as the organic query's, with all its pruning. |
| 3 ids in `pinned` | 14 → 0.4 | 128 → 0.5 | the same |
| 500 ids as filters of functions | 80 → 11 | 693 → 48 | A clause with no doc in a block is skipped. Every match is still scored. |
| browsing by `log1p` of the price | 13 → 1.0 | 131 → 4.0 | Zones are read from the highest bound down. |
| by a `gauss` of the date | 22 → 0.8 | 188 → 3.8 | the same |
| by their product | 30 → 6.7 | 276 → 31 | The bound is loose, since the two maxima come from different rows. |
| by a value whose maximum nearly every zone has | 10 → 11 | 89 → 95 | **A loss.** Ties cannot be skipped. |

A `function_score` over words, or with the `score_mode` `avg`, still scores every match.

Reading every member of a JSON column in 200 rows took 33 ms at 30 members and 3,200 at 300. It now takes 1.7 and 19. That is the parsing code by itself, and not a whole request.

## Not fixed: facets that count distinct values

With three leaves, two facets that count distinct sellers took 49 ms in three rounds at 300,000 rows, and 588 ms in five at 3 million. A round carries at most a million pairs of a bucket and a value, and each round reads every match again.
So the rounds grow with the rows, and the cost with their square. The cure is for a leaf to keep its sorted pairs between rounds, within a budget. That is a change of design.

## Can the tests fail?

Three mistakes were planted at once: a zone that ties with the threshold was dropped, a block's last doc was taken to be beyond it, and the organic query was offered its pinned rows. Each of the three new tests against the oracle failed.
