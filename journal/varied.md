# Measuring the requests that we did not tune for

**Decision:** `bench/run varied` measures the CPU per search of 66 kinds of request, one kind at a time, on four tables that are drawn
from the seed. The CPU of the background writes is measured alone and subtracted. [The benchmark's README](../bench/README.md#varied-requests)
describes it as it stands.

## The problem

Snapdex was about ten times cheaper than OpenSearch on the Larkspur mix, and much less so on three workloads that it had not been tuned
on. One mix with one schema rewards a fast path for each of its requests. The first run of `varied`, at 1 M rows on a busy machine, gave
the starting commit (7927e99) a geometric mean of 2.5, with 37 kinds below 3 and eleven at 0.9 or less.

## Choices

- **Fixed columns, drawn distributions.** A wholly random schema cannot be asked what Magento asks. So the four tables have fixed
  columns, and the seed draws their cardinalities, skew, NULLs, ids, keys, sorting and shards. The `random` kinds then use any column.
- **One kind at a time, flat out.** A process's CPU cannot be divided among the requests of a mix, and OpenSearch's `took` is wall time.
- **Writes are subtracted.** If they were left in, the ratio would depend on how many searches share them, which is arbitrary. OpenSearch's
  writes cost more, so this choice favours it. Eager global ordinals move more of its work into refreshes, which are subtracted too.
- **No request is repeated.** A fixed list would give both systems exactly the same requests, but OpenSearch would answer all its filters
  from its query cache. Turning that cache off would be unfair in the other direction. So both read the same endless series, and the faster
  system gets further. Kinds whose requests differ widely in cost are noisier for it.
- **OpenSearch may stop counting at 10,000.** That is its default, and what most software leaves on. It is the reason for most of our misses.
- **Both systems count the same queries before the writes start.** This checks that they have the same rows and read the queries alike.

## What it does not show

- The requests are written after the software that they are named for. We read OpenSearch Benchmark's `big5` operations, and requests of
  Magento and Shopware in public bug reports. Those of Searchkit, Searchkick and the dashboards are from our knowledge of them. The weights
  are estimates.
- Columns are independent, so there is no correlation for either system to exploit or trip over.
- Both get the same index sorting. That hurts OpenSearch when a request sorts against it, as `workload/next_page_by_time` does half the time.
- OpenSearch begins with one segment per shard, which is its best case. Snapdex has whatever its build and merges leave.
- There is one node, so nothing is measured of what a search costs a cluster. A run is too short for the writes to age either index.

## Results

At commit 1f5f1a8 and 10 M rows, the geometric mean was 5.1 against a goal of 10.
These are 3 runs of each system in turn, on a machine of 32 AMD EPYC cores that ran nothing else. Each pair had a new seed. A kind's
ratio is its median over the pairs. Pair by pair, the geometric means were 4.8; 5.2; 4.9.
These kinds were below 3: `workload/number_range` (0.36), `workload/match_all` (0.84), `workload/term_or_range` (0.85), `text/phrase` (1.47), `random/composite` (2.11), `shop/sort_by_array` (2.53), `shop/any_of_1000_sellers` (2.67), `report/orders_of_a_customer` (2.68), `shop/by_sku` (2.77), `text/all_words` (2.80), `workload/term` (2.84), `dashboard/heatmap` (2.91), `shop/shopware_search` (2.92), `dashboard/unique_hosts_over_time` (2.92).
[benchmark-runs.md](benchmark-runs.md#varied-requests) has the table. Only seed 1 was used for tuning.

One pair of runs on a very busy machine, with another seed, gave 7.7 and eight kinds below 3. That figure is too kind: OpenSearch cost about
the same on both machines, but Snapdex cost much more on the quiet one. We do not know why. There, all eight cores really search at once, so
memory bandwidth or shared hardware threads may be the limit. A profile on such a machine is the next step.

The starting commit was not measured at this size, so its 2.5 at 1 M rows is not comparable: fixed costs weigh more on a smaller table.

## Later results

At commit 648d60a, three new pairs of runs gave 8.4 (9.1; 7.8; 8.4), so the goal of 10 is still missed. Three kinds were below 3: `text/phrase` (2.31),
`text/any_word` (2.59) and `text/all_words` (2.86). OpenSearch cost about 10% more than in the runs above, with other seeds on another machine.
[benchmark-runs.md](benchmark-runs.md) and `bench/results/varied-10m.jsonl` now hold these runs. The earlier ones are in those files' history.
