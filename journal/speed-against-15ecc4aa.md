# Speed against the release 15ecc4aa

## At 2d8d939c

`bench/run slice --hold-seconds 20 --parts uncached` ran on `15ecc4aa` and `2d8d939c` in turn, three times each, on 32 cores that ran nothing else. Both were plain release builds, without profile-guided optimisation.
Each run drew its own seed, and none waited over 3.1 s for its host's cores. None of 554 checked answers was wrong, and no request failed in a reported hold. Runs are in their order, with the median in bold.

| | `15ecc4aa` | `2d8d939c` | ratio of the medians | outside the old range? |
|---|---|---|---:|---|
| a node's CPU per search, warm, ms | **0.80**; 0.94; 0.78 | 0.76; 0.93; **0.84** | 1.05 | no |
| the same, cold | 1.30; **1.41**; 1.57 | 1.17; 1.51; **1.41** | 1.00 | no |
| the same at the peak | 0.59; 0.80; **0.74** | 0.58; **0.76**; 0.76 | 1.03 | no |
| the same at the peak, with result caches off | 1.00; **1.18**; 1.22 | 0.76; 0.65; **0.68** | 0.58 | yes, better |
| searches per second per core | 1,394; **1,174**; 1,144 | 1,457; 1,038; **1,137** | 0.97 | yes, worse by 0.6% |
| the same, with result caches off | 955; **784**; 748 | 1,056; 1,420; **1,333** | 1.70 | yes, better |
| searches per second, flat out, in the first 1.7 s with result caches off | 12,838; 8,005; **10,138** | 9,535; **10,562**; 11,085 | 1.04 | no |
| a commit's median at the peak, ms | 6.4; 7.5; **7.5** | **6.6**; 6.4; 7.0 | 0.88 | no |
| its p99 | 12.6; **15.4**; 17.0 | **13.1**; 12.7; 13.6 | 0.85 | no |
| a commit's median at the peak with result caches off, ms | **7.3**; 7.3; 7.3 | 6.7; **7.0**; 7.1 | 0.96 | yes, better |
| its p99 | 15.3; **16.0**; 229 | 12.9; 13.4; **13.1** | 0.82 | yes, better |
| the stores' busy cores at the peak | 3.07; 2.90; **3.04** | 2.54; 2.78; **2.63** | 0.87 | yes, better |
| the build, s | 49; **51**; 51 | 47; 51; **48** | 0.94 | yes, better |
| bytes per row on disk, once built | 101; 103; **103** | 106; **104**; 103 | 1.01 | yes, worse |

The one large gain is with result caches off, where the worst new run beats the best old one. It does not show in the first seconds after the caches are turned off, probably because [the summaries](summaries.md) are still being made.
With caches on, which is the default, searches gained nothing, and the earlier run's lower CPU did not repeat. In two of the three new runs the peak was higher without the caches than with them, though that part always runs second.
`slice` does not report CPU per commit. The stores' cores include the snapshots that they give to searches.

## Against OpenSearch, at 2d8d939c

`bench/run varied --rows 2000000 --hold-seconds 20 --seed N` ran with `--system opensearch` (3.9) and then on Snapdex, for three random seeds, on the same type of machine. It sent 111 kinds of request under 412 writes per second, with result caches off.
That is a fifth of the usual rows and a third of the usual time, to fit three pairs into 21 minutes. So these ratios cannot be compared with [the earlier 8.4](benchmark-runs.md#varied-requests), which had 10 M rows and 66 kinds. Whether Snapdex has become slower on that workload was not measured.

| seed | 778613327 | 887113670 | 773831650 | from each kind's median |
|---|---:|---:|---:|---:|
| OpenSearch's CPU per search, geometric mean, µs | 7,793 | 5,797 | 8,224 | |
| Snapdex's | 1,310 | 1,128 | 1,268 | |
| the ratio | 6.0 | 5.1 | 6.5 | 5.9 |
| the same with the writes' CPU left in | 6.0 | 5.2 | 6.6 | 6.0 |
| the lowest kind's ratio | 2.2 | 1.7 | 2.5 | 2.2 |
| kinds below 3 | 13 | 23 | 7 | 14 |

- **By family:** `typing` 4.1, `text` 4.2, `nested` 4.7, `ranking` 5.5, `dashboard` 5.8, `workload` 7.0, `shop` 7.7, `report` 8.2 and `random` 9.4.
- **The worst kinds:** `typing/cross_fields` 2.2, `typing/dis_max` 2.4, `typing/slop` 2.4, `text/phrase` 2.5 and `typing/as_you_type` 2.5.
- **The best:** `workload/next_page_by_time` 129, `shop/incomplete_products` 49, `workload/sort_by_time` 28 and `random/deep_bool` 23.

The goal of a mean of 10, with no kind below 3, is not met. OpenSearch's second round cost within 6% of its first, so the shorter warm-up seems to have been enough.
None of Snapdex's 333 checked answers differed from a scan. The two systems' totals differed for `typing/fuzzy_keyword`, `typing/fuzzy_words` and `typing/phrase_prefix` with some seeds, and these runs did not establish why.
`slice` was not run on OpenSearch this time.

## Earlier, at cd5e9e19: the summaries and the direct confirmations

`bench/run slice --hold-seconds 20 --parts uncached` ran on `15ecc4aa` and `cd5e9e19` in turn, three times each, on 32 cores that ran nothing else. Both were plain release builds, without profile-guided optimisation. Each run drew its own seed. None of 556 checked answers was wrong.

| | `15ecc4aa` | `cd5e9e19` | ratio of the medians |
|---|---|---|---:|
| a node's CPU per search, warm, ms | 1.05; 0.79; 0.87 | 0.71; 1.15; 0.71 | 0.82 |
| the same, cold | 1.50; 1.57; 1.73 | 1.20; 2.30; 1.05 | 0.76 |
| the same at the peak, with result caches off | 1.15; 0.99; 0.97 | 0.62; 1.13; 0.55 | 0.62 |
| searches per second per core | 1,126; 1,404; 1,369 | 1,237; 815; 1,584 | 0.90 |
| the same, with result caches off | 806; 941; 985 | 1,397; 722; 1,684 | 1.48 |
| a commit's median at the peak, ms | 7.4; 7.3; 7.5 | 6.5; 11.1; 6.5 | 0.89 |
| its p99 | 17.0; 16.7; 16.2 | 18.4; 24.2; 13.4 | 1.10 |
| the build, s | 51; 51; 49 | 45; 62; 50 | 0.99 |

In the new code's second run the machine waited 65 s for its host's cores, and in the others 3 s at most. It is kept in the medians.

The warm gain is smaller than the old code's range, so it is not established, and the peak with caches on shows none. One run with caches off had a commit p99 of 245 ms, for no known reason.
At the peak, a search with [summaries](summaries.md) and no result cache now costs about what one with the cache does (0.62 and 0.59 ms). So summaries may be worth using on the cache's misses too.
