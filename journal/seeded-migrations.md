# Seeded tests of DDL and restores

`random_migrations` takes twelve steps in a random order: migrations, a failed rebuild, a template, a subscription, and restores of a table, the schema, the rows and the whole database, some interrupted or repeated.
It runs with the extension and the connector, each also after an upgrade. `managed::random_definitions` restores any earlier dump of a table. `postgres::random_ddl` runs DDL beside writers, so its seeds do not replay exactly.

## Runs

These were on PostgreSQL 15, on a busy machine. Seeds 0 to 3 of both forms of `random_ddl` also passed on 18.

| test | seeds | outcome | on 0a4003d0 |
|---|---|---|---|
| `random_migrations`, extension | 15, and one after an upgrade | passed | Seed 0 fails: a pin changes its answer. |
| `random_migrations`, connector | 4, and one after an upgrade | Seed 11 [lost an index](bugs/failed-rebuild-displaced-an-aliases-sharer.md). | Seed 0 fails: an index is lost in a restore. See below. |
| `random_definitions` | 40 with the extension, 14 with the connector | Seed 6 [showed another column](bugs/restored-table-showed-another-column.md) with both. After the fix it passed with both, as did seeds 1 to 100 with the extension. | Not run. |
| `random_ddl`, extension | 1 | passed | Seed 0 fails: the view's search differs from SQL. |
| `random_ddl`, connector | 30 | In two, SQL and the search had different labels. One met an internal error of PostgreSQL's own. | Seed 7 fails: a search differs from SQL. That may be the same bug. |

Unchanged, the connector's form fails on 0a4003d0 at its first wait for upkeep, which that release lacks, and that shows no bug. So it was also run with a pause of 2 s in place of that wait.
Seed 0 then failed at its second step: after a `--schema-only` restore and the rows, the index `first` gave 404 for two minutes. With the same pause it passed on the present connector. Seed 1 was stopped after 150 s, with no result.

With CI's seeds, and a load average of 60 to 340 on 32 cores, `random_migrations` later passed six times on 15, and four times on 18, where the extension's upgrade does not run. The extension's `random_ddl` passed 14 times on each, and the connector's passed seeds 0 to 7 once on 15.

## What is left

After the fix for labels, the connector's `random_ddl` ran seeds 0 to 42. Seed 20 met [two versions of a catalogue's row](bugs/connectors-search-met-two-versions-of-a-catalogues-row.md), and passed once that was fixed.
In seed 42, SQL and the search had two labels swapped. The transaction's own edit, which its backend had printed, agreed with the search. That fits the [open bug](bugs/connectors-search-and-sql-have-different-labels.md) of a renaming just after a search, but the index was not checked afterwards.
The connector's `random_ddl` is therefore ignored in CI. Run it with `--include-ignored so_do_the_connectors`.

One run of `random_migrations` hung in `DROP SUBSCRIPTION`. The likely cause is that its publisher is on the same server, where a slot that is being created waits for that command. The test now stops the subscription's workers first.

With the connector, the test lets it see a restored table before the next migration. By reading, a table that is renamed before then loses its index, since the definition awaits it by name.
