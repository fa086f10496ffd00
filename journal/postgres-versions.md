# PostgreSQL 15 to 18, and other extensions' hooks

The extension built only for 15. Most differences are renamed fields and new arguments, which the compiler finds, and which are all in `postgres/src/pg/version.rs`.
These compile and are wrong, so read them again for each new version:

| version | change | what it did | how it was found |
|---|---|---|---|
| 16 | `pgstat_fetch_stat_beentry` went, and its nearest namesake takes a backend's id instead of a position | would name the wrong standbys | headers |
| 17 | `find_tabstat_entry` returns a copy without `trans` | the audit of captured rows counted nothing | source |
| 17 | `transaction_timeout` also ends background workers | would restart the relay | source |
| 17 | `REINDEX` fires event triggers | ours made it wait for locks on catalogues | an existing test |
| 17.2 | `PgStat_EntryRef` gained a member in a minor release | so 17.0 and 17.1 do not compile | source |
| 18 | `pg_constraint.conrelid` is column 9 | the key's constraint would not be found | headers |
| 18 | generated columns are virtual by default | they would be indexed as NULL | release notes |
| 18 | a slot that passes `idle_replication_slot_timeout` keeps its `restart_lsn` | the relay would keep a slot that holds back neither the WAL nor `VACUUM` | source |
| 18 | `get_extension_oid` reads a cache | an index that committed with the extension was stale | an existing scenario |

The WAL records that the relay reads, the page layout, the place of `ProcArrayLock` and the start of `PgStat_SubXactStatus` are the same in all four. Asynchronous I/O needed nothing:
scans go through the buffer manager, and 18 writes no page asynchronously.

## Without `GetOldestSnapshot`

A writer notes each version that it ends although one of its snapshots does not see it, since a rule's later action would see that row twice. The search compares the note with its own snapshot, so too many notes cost only memory.

- *The active snapshot* is too few. A trigger's statement has a newer snapshot than the rule's actions around it.
- *Every id from `TransactionXmin` on* is enough. But beside one old transaction, a large update would note every recent writer.
- *Any registered snapshot,* which we chose for all versions. The executor registers each query's snapshot, and one node of the pairing heap leads to all the others.

## Hooks

PostgreSQL refuses our tokens, so `SET TRANSACTION SNAPSHOT` cannot simply be passed on. Later hooks get a `SET TRANSACTION` without options, and the statement's own text.

TimescaleDB's hook is always first, and runs `VACUUM` itself. Asking whether the active portal is a `VACUUM` each time would fail while an index's expression has a cursor open.
So the command is recorded once, when its new heap is created, and forgotten at that table's commit. TimescaleDB itself was not at hand: the test uses a hook that does the same.
