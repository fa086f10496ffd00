# A check of the promises after the faster commit path, and 40 runs under Patroni

Each run was `check-promises --seconds 40`, with a debug build, its folders in memory, and a load average of up to 400 on 32 cores.

| commit | mode | first seed | passed |
|---|---|---|---|
| `60652c8d` | the stand-in | 1200000 | 8 of 8 |
| | `--postgres` | 1200100 | 8 of 8 |
| | `--managed` | 1200200 | 4 of 4 |
| | `--patroni`, PostgreSQL 15 | 1200300 | 16 of 20 |
| | `--patroni`, PostgreSQL 18 | 1200400 | 17 of 20 |
| `378752ca`, with the same extension | the stand-in, and `--postgres` | 1200500, 1200600 | 4 of 4 |

The 53 runs that passed at `60652c8d` had 404 faults, 99 failovers, 54,250 acknowledged commits and 350,369 answers.
Six runs failed because [a promoted standby could not reach the map's leader](bugs/promoted-standby-cannot-reach-the-maps-leader.md), and one because [the checker noted a promotion late](bugs/test-checker-notes-a-promotion-late.md).

Patroni's synchronous mode was not run. Nothing was done to make the builds use parallel workers.

## 46 more runs under Patroni

These tested a release build of `352c1006`, with `--patroni --seconds 40` and a load average of up to 250. Each seed was run once.
Seeds from 1,300,000 [add](../tests/promises/CHECKS.md) synchronous standbys, one-way cuts, and a second failover that waits for no enrolment. That one goes to the remaining standby, and never to the former primary.

| PostgreSQL | seeds | passed |
|---|---|---|
| 15 and 18 | the six that had failed | 6 of 6 |
| 15 | 1300000 to 1300019 | 19 of 20 |
| 18 | 1300100 to 1300119 | 19 of 20 |

Seed 1300003 failed by [a fault of the checker](bugs/test-checker-took-the-old-primarys-answer-for-the-successors.md). Its record passes the corrected one, which judged the later runs.

Seed 1300114 had 223 statements fail with XX000 on a promoted standby: "could not access status of transaction", since a page of `pg_subtrans` was missing. No answer was wrong, and the errors ended at the next failover.
PostgreSQL 15.20 and 18.6 give the same error without Snapdex, after the same warning of an "apparent wraparound":

1. On a new primary with a hot standby, use transaction ids up to 4094.
2. Open three transactions that take an id and write nothing, and run `CHECKPOINT`.
3. Promote the standby, run `CHECKPOINT`, and write within a savepoint.

With ids up to 4000 nothing fails. It seems that the checkpoint moves the standby's next id onto a page that only the replay of one of its ids would have made. The failed run's errors were on that very page. Its WAL was gone, so we could not confirm that it took these steps. The checker still reports such errors.

## The model with two standbys

The model of epochs did not require that no commit is lost silently if there were two standbys, because it took the second for a copy, which must have every commit. It now requires of every server that it has them, or that its grant reported the loss. That holds in every scope that runs with the tests, so the exception had hidden no bug there.
