# Three independent checks of cb9dfb1e

Three independent testers (models) each had about 50 minutes with the release build, on a machine whose load was 100 to 300. One took the core, one the clients and the connector, and one the operator's tools. They found 17 bugs, each of which has [its page](bugs/README.md). Reading the code found them all, and the random runs found none.

| part | worst finds |
|---|---|
| the core | A standby's search [missed commits](bugs/standby-read-a-replaced-segment.md) after a segment came from the archive. No test had ever set `restore_command`. `adopt` [gave up a commit](bugs/adopt-gives-up-an-acknowledged-commit-without-accept-loss.md) without asking. |
| clients | `ids` missed keys that are spelt as SQL gives them, so a negation deleted the rows to keep. A rebuild with a `null` for `_source` showed an excluded column. |
| the operator's tools | No loss or wrong answer. A standby that was cloned after all the nodes had been replaced can never take over. |

## The record

Eight runs with the stand-in, the extension on 15 and 17, and the connector had 243 faults, 95,922 answers that were compared with a model, and 10,339 acknowledged commits. They included bulk edits, overload, DDL, dumps, full disks, `adopt` and old disks. The checker caught all 16 false entries that were planted in one record.

| promise | verdict |
|---|---|
| 1 and 5: exact or refused | Broken on a standby with an archive, which is now fixed. Every answer of the runs was exact, but for eight after one asynchronous failover. Those fit a `COMMIT PREPARED` that the failover lost and a client repeated, which the checker does not model. That was not proved. |
| 2: acknowledged commits survive | Broken by `adopt`, and as documented by asynchronous failovers, which lost 147 commits. Durability on a majority was not measured directly. |
| 3: aborted writes stay hidden | Held in 1,563 aborts. No shopper saw half of a bulk edit in 26,433 searches. |
| 4: cleanup spares open snapshots | Held in 31,946 answers at tokens and pins. Restarts of a standby's worker ended two reports, which is a known issue. |
| memory and overload | Held, but weakly: the tables had at most 96,000 rows, and only 54 searches were refused. |

## What else held

- About 21,600 comparisons of the newest request members with a model, with own edits, rebuilds, kills and pauses.
- node-postgres, postgres.js, pgx, asyncpg and pg8000 against the overloaded functions.
- Patroni by the manual, with the extension and the connector; upgrades from 15ecc4aa and 0a4003d0; point-in-time recovery; `pg_upgrade` to 18; 106 random rounds of changes to the nodes; quotas of CPU.

## Attacks on the fixes

Three more testers (models) then had 30 minutes each with the fixes. They found no lost commit, and no wrong answer in about 80,000 that they checked.

| fixes | finds |
|---|---|
| the epoch, memory, the WAL and the connector's watcher | Four regressions, all fixed. The worst was that the watcher's logins piled up behind a lock until the server had no connection left. One older bug is open. |
| marks and requests | Two regressions and five gaps. What is left of them concerns views in older dumps, and queries such as `{"bool": {}}`, which still match every row. |
| links and bulk work | Three regressions in the pacing, all fixed. One fix, for `TRUNCATE` of a view's table, has no test. |

They also read each existing test that the fixes had changed. These replacements are weaker than what they replaced: the distant database has only a test of the transport, the sums of doubles and the collapsed `hybrid` only unit tests, and the bound on a leader's lead only a test of its arithmetic.

A fourth tester attacked the fixes of their finds. It found three leaks, of which two are fixed, and two regressions with views, which are open. It judged two more changed tests narrower: the connector's lock is no longer tried beside a running connector, and a stream's test records progress by itself. The fixes of its finds, and the hold on a leader's proposals, had no further tester.

## Not tested, and leads

- Not run: a quota of memory, the units under systemd itself, and PostgREST.
- A standby that catches up from a long archive while its worker is down may recycle the WAL that the worker needs.
- The floor is raised through the map's leader, while commits need none. So a leader that is half cut off may widen `adopt`'s 100 ms without bound.
- A standby's worker has no limit on unsent responses, as the relay has.
- If Patroni first bootstraps on another host than the nodes' `[stores]` names, the cluster never forms until `snapdex admit --database`, and nothing says so.
- After a failover, `verify` and `rebuild` with `--config` fail until the file is edited.
