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
