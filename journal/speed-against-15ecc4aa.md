# What the summaries and the direct confirmations gained together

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
