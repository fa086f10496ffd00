# Marks, by which a dump carries each column's identity

## The problem

A table can be restored from a dump that is older than its index's definition. The definition knew its columns by names and places, and
[each rule](bugs/restored-table-showed-another-column.md) either showed a private column after some history, or [refused a fresh dump](bugs/fresh-dump-with-a-dropped-column-stayed-stale.md).
Two dumps can have the same names in the same order and mean other columns, so only the dump itself can tell.

## Where to keep it

| carrier | outcome |
|---|---|
| A trigger with `UPDATE OF` | It blocks `ALTER TYPE`. |
| A `CHECK` constraint | It blocks `ATTACH PARTITION`. |
| A comment | It is the user's, and `--no-comments` leaves it out. |
| `n_distinct_inherited`, or `n_distinct` on a partitioned table | Chosen. `ANALYZE` never reads it there. It survives renaming and `ALTER TYPE`, every dump of the schema has it, and `LIKE` does not copy it. |

## What failed

A first attempt numbered the columns from a counter, and a mark meant "mapped". It leaked in three ways.

1. If a restored table lacked the mark, the definition fell back on names, and showed a private namesake.
2. A column that was no longer mapped kept its number. A restore took the counter back, and a later history gave that number to a mapped column.
3. Removing such marks after a build left a window in which a dump had them, since a `VACUUM` can hold the lock and the connector can crash.

Now a mark is one of 9 × 10¹⁴ random numbers, and says only which column this is. The definition lists those that it reads, so nothing is ever retired.

## Which columns

Marking only the mapped ones would refuse a dump from just before a rebuild that maps one more, which used to restore. So all are marked, and a new one as soon as we hear of it.

## The connector

- Its tables cannot be altered without waiting for open searches, and a table of marks could be restored apart from the definitions. So they are in the definition's own row, where the names were, with a prefix.
- A generation depends on the `xmin`s of its columns' rows, and marking changes those. An upgrade would have made every index stale. `snapdex.markings` records the former `xmin`s in the same transaction, and the fingerprint goes by them.

## The extension

Most rebuilds run in an event trigger or while a statement uses the table, so it writes `pg_attribute` itself. A worker marks the indexes of earlier releases, and passes over locked tables until they are free.

## Costs and what is left

- A schema dump has one more line per column, which differs between databases that were migrated apart.
- A partial or `--schema-only` dump that has no marks needs a body once the live definition has them, even if an earlier release made it. It looks just like the dump in the first leak. A full dump has its own definitions, and restores as it did.
- A view's columns cannot be marked. A restored view's mapped columns may come only from the tables' columns that they did, and among those its names are compared as before. Nothing compares its conditions.

Following a mark to its column leaked too, so a mark now [only forbids](marks-forbid-and-never-redirect.md).
