# Where the connector keeps an index's definition

## The problem

It kept only the latest request, and worked out the mapping again at every build. Testers (models) showed the results: a typo replaced the body that worked,
a pin changed its answer, and a restore exposed columns and tables that were never indexed.

## Where

| option | outcome |
|---|---|
| In the log's checkpoint | Not built. The log is binary, and the manual tells the owner of a copy to truncate it. |
| More columns in `snapdex.indexes` | Not built. An open `rebuild_index` locks that row, and the log must never wait for the application. |
| A table that only the connector writes | Chosen. It is written in the transaction of the log's entry that makes the generation serve, so no crash can part the two, and every snapshot sees which mapping was its own. |

## What

The extension stores the body with its mapping inferred, and rewrites it in the DDL that renames a column. The connector hears of DDL only afterwards, and an inferred
index there outlives the drop or the new type of a column. So it stores the body as it was given, with the columns that the build read, and infers from those alone.
A release that changed the rules of inference would therefore change such a mapping at its next build, though never its columns.

## Columns in a dump

A dump renumbers columns. A trigger with `UPDATE OF` would have PostgreSQL carry their names for us, but it would also make `ALTER COLUMN TYPE` and `DROP COLUMN` fail.
So the connector records the present names twice a second, and accepts a restored column only with the same name in the expected place.
That leaves one gap. If a mapped column is replaced by another of the same name and place while the connector is down, and a dump is made before it returns, the new column is taken for the old.
[Marks](column-marks.md) have since replaced the names, and closed that gap.
