# One stored definition for each index

## The problem

The extension kept an index's naming, aliases, columns and row-level security in the descriptor of its generation. A restore, a template, an upgrade or a stale index has no usable descriptor, and each such case guessed what was missing.
Testers found a dozen bugs with that one cause, from [a copy that took the live name](bugs/restored-copy-took-the-live-name.md) to [a column that was never mapped](bugs/unbuilt-index-did-not-follow-its-columns.md).

## The rule

An index has one definition, in JSON, whatever its state. Only a successful build, or DDL that is followed, changes it. The descriptor says only which generation serves it.

## The options

| where the definition goes | |
|---|---|
| new columns of `snapdex.indexes` | The plainest, but the new library runs before `ALTER EXTENSION UPDATE`, so both shapes would have to work for good. |
| inside the body | Users read the body. It can also be megabytes long, and every DDL command reads every definition. |
| **a JSON header in the column `descriptor`** | Chosen. It needs no SQL, and old dumps load as they are. A frozen copy of the old layout supplies the header that they lack. |

| how it outlives `--clean` | |
|---|---|
| the session's memory, as before | An interruption between `DROP TABLE` and `CREATE TABLE` loses it. |
| **a row that awaits its table** | Chosen. It commits and rolls back with the restore. Memory is still needed from `DROP EXTENSION` to the first command after `CREATE EXTENSION`, since no table of ours exists then. |

The first idea for `--schema-only` was simply not to forget anything at `DROP EXTENSION`. But a full restore must end with just its dump's definitions. With `--jobs`, another session loads those, perhaps after a table has got its key.
So carried rows are provisional, and are not built while `pg_restore` is connected.

## What remains

A dump knows columns only by name. If two columns swap names, and the table alone is then restored from an earlier dump, the definition means the other one.
