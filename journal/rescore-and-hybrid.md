# Rescore and hybrid as stages

## The problem

Both give a row a score that depends on its rank in another search of the whole index. They must still be exact on any number of shards, and work with facets, `from`, `search_after`, `collapse` and scrolls.

## Options

1. **Reorder the fetched hits on the root**, as OpenSearch does on each shard. It takes no extra round. But the list then depends on how many hits were fetched: a rescored row that falls
   behind the window is on two pages or on none, and `search_after` has nothing to seek in. An earlier attempt gave wrong pages for `hybrid`. It was not built again.
2. **Find the ranks first, and write them into the query**, as `knn` does with its neighbours. The last search is then an ordinary one, whose function looks a score up by key.
   Paging, sorting, collapsing, explanations and restrictions need no code of their own. This was chosen.

Each stage is a whole `RootSearch`, so it has exact statistics and survives a leaf's failure as any search does. A leaf keeps nothing between stages: each round carries the rankings so far.

## What it costs

A `hybrid` of n clauses is n + 2 searches in turn, and a `rescore` is 3. The last scores every match, because a function has no bound to prune by.
The stages of a `hybrid` are independent and could share their rounds, and the rows outside a window could be ranked with pruning.

These are the nodes' ms of CPU for one search through SQL, as the mean of 20 with different words. It is one run of a release build on three nodes, at a load of about 80. The table had six words a row.

| | a word with `_name` | `pinned` | `rescore` | `hybrid` | a histogram | with `cumulative_sum` and `bucket_sort` |
|---|---:|---:|---:|---:|---:|---:|
| 200,000 rows | 1.1 | 1.6 | 1.8 | 2.2 | 1.7 | 1.0 |
| 2 million rows | 1.4 | 1.9 | 3.9 | 3.1 | 2.0 | 2.0 |

A plain word took 1.7 ms on the larger table. It came first, so its 4.1 ms on the smaller includes warming up, and differences under 1 ms are noise.

The oracle runs the stages with its own scans, but shares the code that derives them. So the fusion's arithmetic is checked by hand-computed cases, and `rescore` by OpenSearch too.

## Pinned

It is a `dis_max` of constants, so only the parser knows it. Elasticsearch's pins score about 1.7e38. A `function_score` caps scores at 1e35, so inside one those would all tie. Ours start at 2^100, about 1.3e30.
