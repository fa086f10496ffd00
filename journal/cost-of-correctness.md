# What the fixes since `160fd60` cost

Each [bug's page](bugs/README.md) has its own cost. This page has the total.

## Speed

`bench/run slice --rows 3000000 --seed 7 --hold-seconds 10 --parts quiet` ran three times in turn with each commit, on 32 otherwise idle cores. These are medians and ranges.

| | `160fd60` | `255fb724` |
|---|---|---|
| searches per second per core, with writes | 2,956 (2,951 to 2,974) | 3,182 (3,081 to 3,508) |
| the same without writes | 5,067 (4,045 to 5,743) | 4,897 (4,263 to 4,998) |
| commit p50, ms | 4.7 (4.7 to 4.7) | 5.5 (5.3 to 5.6) |
| commit p99, ms | 10.4 (10.3 to 10.6) | 10.5 (10.5 to 11.1) |
| the stores' busy cores, with writes | 2.0 (2.0 to 2.0) | 2.3 (2.3 to 2.3) |
| a node's heap per version after the build, bytes | 32 (29 to 35) | 124 (121 to 135) |

- Searches of an index that fits in memory show no steady change. [An earlier comparison](verified-reads.md#what-it-costs), with most of these fixes, was 16% slower with writes, and this one is 8% faster.
- A commit takes about 0.8 ms longer. The stores now [save the commit index](bugs/a-copy-overwrites-the-last-commit.md) before they acknowledge, and frames are signed. The peak rate of commits was not measured.
- The heap grew because segments moved into it from the page cache. An index that does not fit `--segment-memory` costs [five to eleven times the CPU](verified-reads.md#what-it-costs).

Since then frames are encrypted, and nodes save a bookmark twice a second. The same command was run again with `e1ed9017`, on a less steady machine. These figures are from each run's last hold with writes.

| | `160fd60` | `e1ed9017` |
|---|---|---|
| searches per second, all nodes together | 29,852 (24,308 to 38,107) | 27,346 (24,698 to 27,486) |
| commit p50, ms | 5.3 (4.6 to 7.7) | 7.0 (6.9 to 7.7) |
| commit p99, ms | 11.7 (10.3 to 15.9) | 13.7 (13.6 to 25.4) |
| a node's heap per version at the end, bytes | 80 (71 to 81) | 173 (169 to 178) |

So searches were 8% slower and a commit took 1.6 ms longer, but the ranges overlap.

## Availability

- Stores that may have lost commits wait for `snapdex accept-loss`, where they used to go on in silence.
- The first commit after the stores have started waits for half of the nodes, for up to 5 s.
- Five stores [can wait](bugs/stores-wait-for-a-third.md) when a partition moves.
- Work that passes one of the new limits on memory is refused.

## Formats

The peer protocol has changed, so all members and the extension must be upgraded together, and they need [a secret](../docs/security.md). A store's folder is upgraded and keeps its tables.
A node's folder is refused unchanged. It must be emptied, and the indexes are then built again.
