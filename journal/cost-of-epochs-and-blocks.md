# What epochs, the block cache and the new types cost together

`bench/run slice --hold-seconds 20 --parts none`, with 10 million rows and default settings, on an AMD EPYC of 32 cores. The two commits ran in turn, each run
with a new seed. The host was busy during the first pair. No checked answer was wrong.

| | `86db9f1a` | `63c4dccf` |
|---|---|---|
| searches per second per core | 877, 1,125, 1,114 | 1,121, 1,220, 1,331 |
| the nodes' CPU per search, ms | 0.98, 0.73, 0.73 | 0.80, 0.70, 0.67 |
| search p50 at that peak, ms | 5.6, 3.8, 3.7 | 7.1, 5.4, 7.0 |
| search p99, ms | 33, 72, 17 | 38, 21, 35 |
| commit p50, ms | 6.3, 5.8, 5.7 | 5.8, 5.7, 5.7 |
| the index's build, s | 53, 39, 39 | 57, 46, 45 |

The search rate did not fall. Its median rose by less than the older commit's range, so that is no proven gain. The build is about 18% slower, and the median search
is slower at the higher rate. Neither has been traced to one change, and the cost of confirming the epoch was not measured apart from the rest.
