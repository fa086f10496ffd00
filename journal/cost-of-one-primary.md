# What the fixes since `0a4003d0` cost

`bench/run slice --hold-seconds 20 --parts none`, with 10 million rows, the stand-in and default settings, on an otherwise idle AMD EPYC of 32 cores.
The two commits ran in turn, three times, each run with a new seed. The rates and latencies are of each run's last hold, beside 1,875 write transactions per second. No request failed, and no checked answer was wrong.

| | `0a4003d0` | `b08d4569` |
|---|---|---|
| searches per second, all nodes together | 12,971, 12,939, 13,268 | 12,974, 11,702, 16,270 |
| search p99, ms | 50, 34, 32 | 44, 42, 68 |
| commit p50, ms | 5.5, 5.5, 5.4 | 8.0, 7.7, 7.2 |
| commit p99, ms | 14.1, 11.4, 15.0 | 16.4, 18.9, 15.2 |
| building the index, s | 47, 55, 52 | 55, 47, 46 |
| a node's peak memory, MiB | 2,567, 2,506, 2,579 | 2,468, 2,461, 2,589 |

**A commit takes about 2.2 ms longer,** or 40%. The likely cause is the round trip in which it [confirms the epoch](one-primary.md), but that was not measured by itself.
Searches, builds and memory show no steady change.

Commits beside PostgreSQL, and their peak rate, were not measured. Nor were the later fixes, of which [a bound on merges](bugs/merge-pinned-all-positions.md) may slow a build.
What each fix costs in availability is on [its page](bugs/README.md).
