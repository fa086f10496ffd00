# Partitioned tables

Large tables are partitioned, and were refused. They need one index, so that scores are comparable, and
`ATTACH`, `DETACH`, `DROP` and `TRUNCATE` must not cost a rebuild of the other partitions.

## Options

| design | a command costs | why not |
|---|---|---|
| A generation for each partition, searched together | a build of it; nothing to drop it | A thousand partitions make a thousand times the Raft groups, and every search visits them all. |
| One generation, each version tagged with its partition, and one side record for a whole tag | nothing to drop it | A second kind of side record in the visibility rule, the undo log, the own-changes cache and the model. It is the next step if dropping proves too slow. |
| **One generation, and a change for each row** | inserting or deleting its rows | Chosen. The cluster does not change, and savepoints, crashes and failovers need no new argument. |

Only the last was built. Its changes count against `--change-memory`, so a command counts the rows first, and rebuilds if they would not fit.

With five partitions of 100,000 rows, debug nodes and an overloaded machine, one run gave 9.1 s for the build, 0.72 s for `ATTACH`, and 0.24 to 0.28 s for each way of removing a partition.
With 500 partitions of ten rows, creating, dropping or truncating one took 18 to 50 ms. The first build took 11 s, probably because a worker is started for each partition's triggers.

## What was not obvious

- A table's own `OAT_DROP` is too late to read it: its TOAST table has gone, and a key or routing value can be there. The rows are read at the command's first `OAT_DROP` instead.
- `OAT_TRUNCATE` comes before the lock, so a partition has a BEFORE TRUNCATE trigger. A user's trigger can write after ours, so the partition captures nothing until it is scanned again afterwards.
- `DETACH CONCURRENTLY` takes effect at its first commit, with writers still running and no event trigger. That commit has to lock them out.
- Two transactions can truncate two partitions with no lock in common, and both must update the index's row. Locking the parent would invert PostgreSQL's order, so each keeps its changes and applies them at its commit, under a lock of the row's own.
- Row triggers on the parent are not harmless, although it has no rows: a move between partitions evaluates its UPDATE triggers.
- Catalogues are not read with the query's snapshot, so SQL at an old snapshot has the new partitions. The index would have the old ones, so it refuses, as after `TRUNCATE`.

## `DISABLE TRIGGER ALL`

Enabling our triggers again afterwards leaves a gap in which rows can be written, changes the identity, and still needs a superuser, because they are internal.
Letting the index go stale costs a rebuild for each fixture. So the command is rewritten to name every trigger but ours.
