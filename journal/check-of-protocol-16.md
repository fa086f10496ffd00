# An independent check of the promises, at protocol 16

A tester (a model) who wrote none of the code recorded what clients sent and got back under faults, and judged the records against the promises.
**The commit was `2d8d939c`.** Runs marked † also had the last change to the product, "Take libpq's usual options, and mend two ordinary commands".

**In 602,000 answers and 227,000 commits, no answer was wrong or stale, no uncommitted row was seen, and no commit was lost** other than by an asynchronous failover.
Four bugs cost memory, service or time, and break three promises. All were also seen on 15ecc4aa, and are now [known issues](../docs/known-issues.md).

## The runs

Every member was a process of a release build without LTO, on one machine at a load of 45 to 220. PostgreSQL was 15. Folders were in memory, so power cuts were only simulated. All recorders but `check-promises` are kept outside this repository.

- **The market** has 3 million listings in four shards, with three copies on six nodes of one core. Its commits only move listings between ids, so a search has one right answer at every snapshot, which a separate model computes.
  It got 200 to 400 searches per second, half of them with result caches off, and 150 to 200 commits. Sellers edit in nested savepoints, and are compared with SQL at their own snapshots, as are auditors and two reports. Its judge found a planted stale read, leak, lost commit and unpinned report.
- **Many requests** sends 13 kinds of search to small tables, partitions and a view, by SQL, tokens, pins, scrolls and scoped keys. Up to three faults overlap, and a model computes each answer. It expects the higher median, so it now asks for the percentile 50.0001.
- **Application SQL** has cursors, migrations and prepared transactions. **Lanes** follows each writer's chain of states on the stand-in, and now runs `snapdex admit` if all nodes have moved.
- [`check-promises`](../tests/promises/CHECKS.md) can also drop what a process has not synced.

| run | faults | answers | commits | violations |
|---|---|---:|---:|---:|
| market, upgraded from 15ecc4aa | a full stop under load, with a prepared transaction, and then a kill | 22,078 | 10,677 | 0 |
| the same cluster | 19 rounds of kills, pauses, cuts, old and empty disks and drains | 146,988 | 63,396 | 0 |
| the same | a million rows rolled back and then committed, each beside a replaced node and a lost disk; a kill in a rebuild; four nodes down | 62,793 | 31,092 | 0 |
| the same | two crashes of PostgreSQL, and a synchronous failover with a node down | 29,317 | 12,187 | 0 |
| market, new † | 18 rounds | 90,831 | 51,832 | 0 |
| market with the connector † | 6 rounds; the connector killed twice and paused; a crash of PostgreSQL | 50,031 | 32,998 | 0 |
| many requests, extension, three runs (one †) | 56, of which 14 were asynchronous failovers | 62,873 | 5,176 | 0 |
| many requests, two connectors | 32 | 14,988 | 1,504 | **3** |
| many requests, stand-in, two runs (one †) | 35 | 36,260 | 3,590 | 0 |
| application SQL | 25 | 14,116 | 3,810 | 0 |
| lanes | 12 | 21,085 | 1,906 | 0 |
| `check-promises`, five runs (one †) | 80: power cuts and old disks with the extension and the stand-in, deposed stores that live on, and the connector's faults | 50,676 | 9,209 | 0 |

The three violations were one bug. Just after a partition was attached, three writers' searches got 22023, "this transaction has altered … the table". The index was stale, so a refusal was right, but not one that forbids a retry. That run was not repeated.

The market's failover first stopped, because its new standby took no connections yet, probably since the sellers had so many subtransactions. It was promoted by `pg_ctl` three minutes later, and the two records were judged as one.
A first market with the connector was never set up, since the recorder needed a superuser. It is not counted.

### Summaries and ranking

[Summaries](summaries.md) need large segments, so they had a run of their own, on 1.1 million rows in two shards. Writers deleted just what a summary keeps: the best hits, the extremes and rows of the tenth bucket. Searches mixed 34 shapes of aggregation with 11 of query.

| with result caches off, compared with | answers | differed |
|---|---:|---:|
| the same request with caches on, at the same token | 5,150, of which 3,170 saw their own edits | 0 |
| SQL | 207 | 0 |
| an old pin's first answer | 870 | 0 |

A debugger's breakpoints showed that summaries were in use: 100 such searches corrected 84 and read 46 champion lists, and none on a small table. A planted wrong total was caught.
Another 1,745 rankings by pins, boosted ids and functions equalled those of a sort that cannot skip any match.

## Verdicts

"Held" means only that no run broke it. It does not overrule the known issues.

| promise | verdict | evidence |
|---|---|---|
| 1. An answer is exactly the database's at its snapshot, with the caller's own edits | held | every run |
| 2. A commit is acknowledged only once a majority of each shard has it | held | `check-promises`; the market's commits were refused while two of three were down |
| 2. It survives any minority of crashes, and a power cut of all | held | none lost; power cuts only on small tables |
| 3. An aborted transaction, or one whose client dies, is never seen | held | every run, and the million-row rollback |
| 4. Cleanup spares what an open snapshot sees | held | the market's reports, for up to 332 s |
| 5. A shard that is behind waits or fails | held | nothing partial or stale |
| A report of 20 minutes matches SQL | not tested | the longest was under 6 |
| Cleanup leaves no orphaned side record | held | none in any market; replicas agreed, and `verify` passed on all three |
| A fresh search sees every acknowledged commit, and all of a transaction or none | held | every run |
| Caches, summaries and pruning change no answer | held | above |
| An ended token or a released pin is refused, and an open one is not | held | many requests |
| Policies, restrictions and scoped keys show only their rows | held | many requests |
| Losing one node refuses no commit, and pauses them for about 1.1 s | held | none was refused in the market's rounds. The pause was up to 1.2 s, but 3.4 s just after a million-row commit. |
| An old, empty or damaged disk catches up by itself | held | every recorder |
| A failover needs no operator and no rebuild | held | 15 with the extension; the asynchronous ones lost 172 commits that the standby lacked |
| A deposed database acknowledges nothing | held | many requests, and three adoptions of the stand-in |
| A connector can die, and it or another takes over | held | the market, and many requests |
| An upgrade from 15ecc4aa keeps the index | held | with the extension; not tried under load with the connector or the stand-in |
| Nodes join, drain and leave while serving | held | but a drain under writes made 10 copies for 8 moves |
| An error says what happened and what to do | **broken** | the connector's 22023 |
| A node stays within `--memory` | **broken** | an update of 200,000 rows took a node of 256 MiB to 396 in one run of three |
| Searches go on beside bulk work and rebuilds | **broken** | That update had 25 to 97% of searches refused. After a rebuild, 516 segments replaced 9, and a search cost 16 times as much. |
| The full size, real disks, Patroni, restores of backups and dumps, TLS, and PostgreSQL 16 to 18, each under load | not tested | |

## Old reproductions

The 389 scripts of earlier reviews were each run once: 202 on `02f657c3`, 60 on `3e1051c0` and 127 on `2d8d939c`. Of those, 357 passed. The other 32 were:

| scripts | why | then, on `2d8d939c` |
|---:|---|---|
| 12 | They need PostgreSQL 16 to 18, or start a server themselves, and lacked the paths. | 11 passed, and one shows a known issue. |
| 10 | They timed out or were refused, at a load of 150 to 220. | At about 100, six passed, one of which had been fixed meanwhile. Three show the bugs above, and one needs a faster machine. |
| 4 | They show known issues. | |
| 5 | They expect what is no longer so by design, such as the roll call and nodes that admit themselves. | |
| 1 | It starts a cluster as another user, which never came up. | |

## The last changes, and their tests

The changes to the Rust code since `02f657c3` were read, and nothing was found that weakens a promise. The stand-in's second confirmation still begins after its commit is durable and visible. An early refusal goes by the map, but no answer does.

- The comparison with the scan now expects a refusal when a page ends on two tied rows. It is as strict as before: the scan decides whether they tie, the refusal is then required, and in any other case the answer is.
- That comparison also lets two neighbouring hits swap. They must have one key, and differ only in `inner_hits`, `_explanation` or `_ignored`, as the specification allows. A page that ends between two such hits could still fail it by chance.
- The tests of overlapping calls and of the send window have the new limits, and the model of overload covers both origins of a search. None lost an assertion.
