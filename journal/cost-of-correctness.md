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

Since then frames are encrypted, and nodes save a bookmark twice a second. The same command was run again with `83680a9c`. These figures are from each run's last hold with writes.

| | `160fd60` | `83680a9c` |
|---|---|---|
| searches per second, all nodes together | 33,598 (33,330 to 35,470) | 35,011 (30,739 to 37,569) |
| commit p50, ms | 4.8 (4.6 to 4.9) | 6.0 (5.9 to 6.4) |
| commit p99, ms | 10.3 (9.9 to 10.5) | 11.6 (11.3 to 12.2) |
| a node's heap per version at the end, bytes | 80 (73 to 83) | 175 (168 to 176) |

So a commit takes 1.2 ms longer, and searches show no steady change. With `e1ed9017`, on a less steady machine, searches had been 8% slower and a commit 1.6 ms longer.

It was run once more with `69cd1d7d`. The host was less steady, and one run of `160fd60` waited 87 s in all for its cores.

| | `160fd60` | `69cd1d7d` |
|---|---|---|
| searches per second with writes, all nodes together | 32,398 (21,727 to 34,749) | 27,850 (26,067 to 29,538) |
| searches per second per core, without writes | 3,880 (3,593 to 3,974) | 3,719 (2,907 to 4,355) |
| commit p50, ms | 5.0 (4.7 to 11.0) | 6.9 (6.8 to 7.1) |
| commit p99, ms | 10.9 (10.1 to 24.1) | 13.9 (12.8 to 14.1) |

By these medians, searches under writes are 14% slower, and a commit takes 1.9 ms longer. Both lie within the old commit's range, but only because of that one run.
The later fixes concern only nodes that have joined and the death of a postmaster. Beside PostgreSQL, a build now [reads its table twice](bugs/postgres-copy-newer-than-its-wal.md).

## Availability

- Stores that may have lost commits wait for `snapdex accept-loss`, where they used to go on in silence. That command [needs every store to be up](bugs/loss-accepted-before-a-store-had-started.md).
- Stores that were rolled back [give way to a latest folder](bugs/store-that-missed-the-loss-did-not-give-way.md) only once every store is up.
- The first commit after the stores have started waits for half of the nodes, for up to 5 s.
- Five stores [can wait](bugs/stores-wait-for-a-third.md) when a partition moves.
- After the only store, or all of them at once, has moved, the nodes [must be given the new addresses](bugs/moved-store-is-not-found.md).
- A node that is its cluster's only one [waits for the stores](bugs/only-voter-forked-the-map.md) before it starts its replicas.
- A node answers no search while a store [runs twice](bugs/backups-at-old-addresses-took-the-nodes.md).
- A restore at addresses that the stores have left [waits for an operator](bugs/backups-at-old-addresses-took-the-nodes.md). A node uses a new connection to a store up to 1 s later while most other nodes are silent.
- An emptied store returns to an address that it has left only [when an operator allows it](bugs/newcomers-unseated-the-live-stores.md).
- A node that has joined [refuses searches while its seeds disagree](bugs/joined-node-and-its-seeds.md), and follows a move only if most of them are up. With `--join primary,standby` it refuses while a copy runs at the other address, and until it is restarted if no founding node answers.
- Work that passes one of the new limits on memory is refused.

## Formats

The peer protocol has changed, so all members and the extension must be upgraded together, and they need [a secret](../docs/security.md). A store's folder is upgraded and keeps its tables.
A node's folder is refused unchanged. It must be emptied, and the indexes are then built again.
