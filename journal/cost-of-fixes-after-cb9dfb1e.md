# What the fixes after cb9dfb1e cost

`bench/run slice --hold-seconds 20 --parts none` ran on `cb9dfb1e` (before) and `c09eb9e4` (after) in turn, three times each, on a machine of 32 cores that ran nothing else. Both were plain release builds, and each run drew its own seed. None of 533 checked answers was wrong, and no request failed in a reported hold. Each figure is a median, with its range.

| | `cb9dfb1e` | `c09eb9e4` | ratio | new median outside the old range? |
|---|---|---|---:|---|
| the index's build, s | 46.7 (46.2–50.6) | 49.8 (48.6–59.7) | 1.07 | no |
| the peak, searches per second | 14,049 (13,486–16,530) | 16,360 (14,876–21,164) | 1.16 | no |
| the same per core | 1,171 (1,124–1,377) | 1,363 (1,240–1,764) | 1.16 | no |
| a search's median at the peak, ms | 14.1 (7.0–18.5) | 7.5 (6.9–9.2) | 0.53 | no |
| its p99 | 84.1 (48.7–85.7) | 43.1 (28.7–43.8) | 0.51 | yes, better |
| a node's CPU per search at the peak, ms | 0.76 (0.68–0.79) | 0.62 (0.48–0.73) | 0.82 | yes, better |
| the same, warm | 0.87 (0.84–0.89) | 0.76 (0.64–0.84) | 0.87 | yes, better |
| the same, cold | 1.44 (1.35–1.53) | 1.29 (1.00–1.49) | 0.89 | yes, better |
| a commit's median at the peak, ms | 7.11 (6.79–8.43) | 6.76 (6.55–7.00) | 0.95 | yes, better by 0.4% |
| its p99 | 14.6 (14.0–17.1) | 16.1 (12.7–16.3) | 1.10 | no |
| commits per second, of 1,875 transactions offered | 1,833 (1,826–1,852) | 1,829 (1,824–1,836) | 1.00 | no |
| the stores' busy cores at the peak | 2.45 (2.45–2.61) | 2.53 (2.40–2.57) | 1.03 | no |
| bytes per row on disk, once built | 104.5 (102.7–104.5) | 103.3 (102.5–104.6) | 0.99 | no |
| the whole run, s | 184 (174–191) | 194 (170–194) | 1.05 | yes, longer |

The fixes show no clear cost: the only median outside the old range on the worse side is the whole run's length, which also depends on how many trials the search for the peak takes, while the build (7% slower, with one run of 59.7 s) and commit p99 (10% higher) stay inside it. CPU per search, search p99 and a commit's median lie outside it on the better side, but that establishes no gain, since the seeds differ, each run's latencies are taken at its own peak, and the two commits' ranges overlap for all of these but search p99. In the third pair the machine waited for its host's cores for 49 s (old) and 14 s (new), against 2.5 s at most in the others, and both runs are kept in the medians.

The write rate was fixed, so the highest rate of commits was not measured. Nor were searches with result caches off.

That commit has the new transport and the pacing of bulk work, but not their later corrections. [What pacing costs a bulk update](replica-debt.md) has its own page.
