# Long runs of the checks before `86db9f1a`

## The simulation

On 2027-01-06, at commit `1b18cd80`, 1,999 of the seeds 200000 to 201999 passed. They had 68,656 faults, 615 restores and 412,069 answered searches.
With seed 200181 an index was [rebuilt after one node's old disk](bugs/attested-entry-was-overwritten.md). So it was with seed 100319 at `69cd1d7d`, where the run stopped after 353 seeds. No answer was wrong.

On 2027-01-05, at commit `83680a9c`, seeds 710000 to 711999 all passed. They had 68,236 faults, 593 restores and 406,535 answered searches.
Seeds 700000 to 700799 had passed at `8c4f9e72`.

Earlier that day, at commit `f70930a`, seeds 310000 to 310599 all passed. They had 15,248 faults, 56,262 commits and 89,454 judged searches.
Seeds 300000 to 300299 had passed at `54ca8be`.

On 2027-01-04, at commit `29c60af`, seeds 30000 to 31999 all passed, in 72 s on 32 busy cores. They had 49,475 faults, 131,207 commits
and 296,942 judged searches.

Earlier that day, at `e690601`, seeds 20000 to 29999 all passed, in 545 s on 32 busy cores. They had 250,098 faults,
642,462 commits and 1,467,068 judged searches. Two other ranges of 10,000 had passed just before the two fixes in that commit.

## The promise checker

On 2027-01-05, against release builds, on a busy machine. The first two rows follow the last fixes: `a6a76ab` differs from `f70930a` only in
the PostgreSQL extension. No run failed.

| commit | database | runs | minutes in all | faults, counting each action | acknowledged commits | answers checked | reports checked | violations |
|---|---|---|---|---|---|---|---|---|
| `a6a76ab` | PostgreSQL | 21 | 34 | 609 | 51,876 | 552,955 | 45,446 | 0 |
| `f70930a` | the stand-in | 18 | 29 | 623 | 51,035 | 397,761 | 24,577 | 0 |
| `f70930a` | PostgreSQL | 12 | 21 | 319 | 24,813 | 289,768 | 19,852 | 0 |
| `54ca8be` | the stand-in | 12 | 15 | 315 | 27,184 | 207,329 | 11,486 | 0 |
| `54ca8be` | PostgreSQL | 10 | 14 | 200 | 17,625 | 164,933 | 9,339 | 0 |

Of these 73 runs, 18 had 14 nodes. There were 70,094 answers during `RelayedSnapshots` from the node that was cut off, and 91,787 pipelined statements.
Most runs kept their folders in memory, where an fsync takes no time. Those from seeds 313,000 and 322,000 used a disk.
These were the arguments of `check-promises` for the first two rows:

```sh
--seed 320000 --runs 5 --seconds 90 --postgres     # and five each from 321003 and 322000
--seed 323000 --runs 6 --postgres --faults Rebuild,Reshard,Rewrite,LoseFeed,InDoubt,RelayedSnapshots,DamageRelay,Rebuild,LoseShard,KillCommitter
--seed 310000 --runs 6 --seconds 90
--seed 312000 --runs 4 --seconds 100               # and four from 313000
--seed 315000 --faults RelayedSnapshots,PartialCut,RelayedSnapshots,RestartWhileDown,Drain,RelayedSnapshots,TwoLostDisks,Reshard,Blackout   # and 315005, 315017 and 315029
```

As first written, `RelayedSnapshots` missed the planted bug `deposed-leader-grants` in three runs of three, because no relay stayed with the deposed leader.
One now often does, and the bug is reported as `Fresh` with both seeds that were tried, 300,018 and 300,021. All but two of the runs at `54ca8be` came before that change.

The night before, 124 runs at `2a5b16c` to `61e1ec5` had 4,191 faults, 2.4 million answers and no violation.
They had seeds between 50,000 and 213,002. Two fixed seeds failed that night in `tests/run`:

- Seed 100,011 found that, with one member down, a second that stayed down for over a second could not rejoin. That was
  [repaired](bugs-found.md) in `9f45c33`. The runs above had missed it, because they restarted the second member at once.
  They now often leave it down. With that change, seeds 205,000 to 205,002 all fail `Recovers` at `4d21177`, before the fix, and all pass after it.
- Seed 30,006 on PostgreSQL failed `Enough`, with 7 searches that passed over a logged commit where 20 are wanted. The machine was overloaded, and fsyncs took
  200 to 780 ms, so few commits could overtake one that waited. All of its answers were right.

Earlier on 2027-01-04, at `4fb5568` to `940cfda`, 70 runs from seeds 40,000 to 44,000 had 3,051 faults, 1.5 million answers and no violation.
Before those, seeds from 21,000 found two failures to recover. With PostgreSQL, seeds from 30,000 found tokens that outlived
a rollback in three ways, a fresh snapshot refused as too old, a prepared transaction that a damaged file kept from committing,
and a backend that waited on after the postmaster's death. No answer was wrong and no commit was lost. All were
[repaired](bugs-found.md).

At `a1ef9be`, with `--histories --seconds 0`, seeds 401,000 to 401,019 passed on the stand-in, and 402,000 to 402,011 and 402,101 to 402,109 on PostgreSQL.
Seed 402,100 ended when `pg_basebackup` itself failed, which is now tried again. At `160fd60`, before histories had an identity, seeds 1 to 3 all failed on the stand-in:
one lost acknowledged commits to a store's earlier folder, and two never recovered.

## Hostile clients

These are three runs with each database of [`bench/run hostile`](../bench/README.md#hostile-clients) `--rows 1000000 --hold-seconds 32`, on a quiet machine with 32 cores and
one disk. Each attack lasted 4 s, beside 1,000 transactions and 50 searches per second. The goal is a commit p99 of at most three times that run's normal one.
An empty cell was not run. The runs were of `f7cbfc2` with a fault in its allocator removed. The allocator and the threads for requests have changed since.
One run with the stand-in at `83680a9c`, on a very busy machine and with its folders in memory, had no failed commit or wrong answer in its 30 attacks either.

No commit failed, and no answer was wrong. Up to 4 of the 200 ordinary searches failed during `large_msearch`, `unread_responses` and `idle_connections`.
A node's resident heap peaked at 1,250 MiB, and a store's, from 350 MiB, at 2,863.

| attack | commit p99 with the stand-in, ms | worst ratio | with PostgreSQL, ms | worst ratio |
|---|---|---|---|---|
| none | 5.7, 5.9, 8.1 | | 6.7, 10.1, 9.7 | |
| `long_phrase` | 10.6, 11.3, 11.9 | 1.9 | 11.4, 12.8, 11.6 | 1.7 |
| `prefixes` | 8.0, 8.0, 9.2 | 1.4 |  |  |
| `large_msearch` | 10.1, 10.6, 11.7 | 1.8 | 11.0, 12.4, 13.1 | 1.6 |
| `unread_responses` | 70.2, 8.1, 9.6 | **12.2** |  |  |
| `unfinished_bodies` | 8.6, 7.9, 12.4 | 1.5 |  |  |
| `long_pattern` | 10.2, 10.4, 11.3 | 1.8 | 10.0, 13.6, 9.6 | 1.5 |
| `idle_connections` | 8.6, 7.2, 9.2 | 1.5 | 9.0, 10.1, 7.9 | 1.3 |
| `idle_peer_connections` | 9.3, 9.1, 8.7 | 1.6 |  |  |
| `gzip_bomb` | 12.9, 12.9, 15.2 | 2.2 |  |  |
| `long_url` | 12.5, 12.7, 12.5 | 2.2 |  |  |
| `status_flood` | 10.5, 10.1, 11.0 | 1.8 |  |  |
| `long_token` | 13.5, 15.9, 13.8 | 2.7 |  |  |
| `many_tokens` | 12.9, 12.6, 11.6 | 2.2 |  |  |
| `large_sql_searches` | 16.1, 13.7, 14.5 | 2.8 | 46.6, 39.7, 48.4 | **6.9** |
| `slow_sql_rows` | 9.5, 9.0, 9.1 | 1.7 |  |  |
| `long_sql_text` | 9.2, 9.4, 10.1 | 1.6 |  |  |
| `http_pipelining` | 7.1, 6.2, 8.1 | 1.2 |  |  |
| `operator_flood` | 7.3, 6.8, 8.0 | 1.3 | 6.0, 6.5, 8.3 | 0.9 |
| `pin_flood` | 15.0, 12.2, 14.3 | 2.6 | 10.2, 10.7, 12.3 | 1.5 |
| `cleanup_flood` | 13.7, 13.3, 14.7 | 2.4 | 8.4, 12.8, 11.7 | 1.3 |
| `sql_pipelining` | 8.1, 8.4, 8.8 | 1.4 | 25.5, 30.2, 29.5 | **3.8** |
| `sql_table_scans` | 7.1, 8.3, 13.1 | 1.6 | 71.0, 108.8, 71.3 | **10.8** |
| `large_sql_values` | 14.8, 16.8, 16.4 | 2.8 |  |  |
| `unread_sql_results` | 17.0, 13.0, 13.0 | 3.0 |  |  |
| `sql_tokens` | 8.3, 8.0, 8.7 | 1.4 | 28.5, 50.6, 48.1 | **5.0** |
| `sql_connections` | 9.2, 9.4, 10.4 | 1.6 |  |  |
| `index_churn` | 9.3, 9.5, 11.0 | 1.6 | 15.4, 16.3, 18.7 | 2.3 |
| `bulk_writes` | 12.1, 12.6, 12.0 | 2.1 | 13.1, 14.2, 12.4 | 2.0 |
| `large_rows` | 23.4, 32.5, 28.1 | **5.5** | 20.6, 25.0, 20.9 | **3.1** |
| `vacuum_full` |  |  | 24.4, 21.4, 25.1 | **3.6** |
| `many_tables` | 16.8, 16.4, 17.8 | 2.9 | 13.0, 13.5, 13.4 | 1.9 |

- A large row goes through the logs in one piece, and other commits wait behind it.
- The searches that fail beside `large_msearch` and `unread_responses` get a 429 from admission control. It refuses at random once the queues are long, and does not know
  which client filled them. With eight shared cores for the whole cluster, it refused up to a fifth of the ordinary searches.
- Those that failed beside `idle_connections` were sent on a kept-alive connection just as the node closed it to make room. Since these runs, a node closes connections that have never
  sent a request first, if they are the majority. A flood that sends one request on each connection can still have the old effect.
- The 70 ms of `unread_responses` has no known cause. An earlier run had 21 ms, against a normal 8.
- PostgreSQL gives a hostile backend the same share of the cores as any other. `sql_pipelining` and `sql_table_scans` do not use Snapdex at all, so they show what that alone costs.
- The stand-in refused every statement of `sql_table_scans` partway, for lack of `--session-memory`.

## `check-hosts`

It was last run at commit `a47e53b`, on three stores and five nodes with a virtual machine each. There were
65 power cuts, 34 of them of every machine at once, some on slow disks and in the middle of a drain; 14
partitions; delay and loss; and two machines destroyed and replaced. None of 486,636 acknowledged commits
was lost, and none of 188,315 fresh searches was wrong or stale. A build that skips `fsync` fails it at the
first cut. [The journal](power-loss.md#again-after-the-commit-path-was-rewritten) has the
details, the one bug that an earlier round found, and what such machines cannot show.
