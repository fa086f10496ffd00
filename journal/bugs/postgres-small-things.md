# Small faults of the extension that had no reproduction

Harm: broken promise
State: fixed

**How it showed.** Two reviews of the extension listed these, as seen in passing or as suspected from the code.

| what | verdict |
|---|---|
| A terminated backend logged "RefCell already borrowed". | [Fixed.](postgres-terminated-backend-panics.md) |
| `COMMIT PREPARED` read `pg_prepared_xacts` as its caller. | [Fixed.](postgres-commit-prepared-needs-a-view.md) |
| Another extension's internal trigger was taken for ours. | [Confirmed and fixed.](postgres-foreign-internal-trigger.md) |
| An importer of a pin could lose rows to `VACUUM` if the relay exited. | [Confirmed and fixed.](postgres-imported-pin-loses-rows.md) |
| A relay that runs out of memory restarts every backend. | [Bounded.](postgres-relay-memory.md) |
| `fsync = off`, or a plain copy of a running server, could leave the relay's checkpoint ahead of the WAL. | The [checkpoint's nonce](postgres-checkpoint-of-another-wal.md) covers any such WAL. Both were run, as below. |
| An argument that is not UTF-8 got an internal error, XX000. | Fixed, as below. |
| `pg_restore --clean` reports errors for indexed tables, and fails with `-1`. | Not a fault: a restore is promised to leave the index exact, make it stale or be refused. It drops the primary key first, and an index cannot be exact without that. The error says to drop the index, and the restore then works. |
| The relay's connection keeps the database from being renamed. | Not a fault: PostgreSQL refuses that while any session is connected, and says so. docs/postgres.md now gives the steps. |

After a power cut with `fsync = off`, the index was right or refused until it had been rebuilt, whether the nodes alone or the checkpoint too were ahead of the WAL.
Of 18 plain copies that were made under load, with the folders in various orders, PostgreSQL did not start two, and 15 were right or refused. In the last, the table's file had been copied after the WAL and after a checkpoint.
The table was then corrupt, with 2,001 rows for 2,000 keys, and a search counted 2,000. Such a file has versions of transactions that the WAL lacks. They take effect when PostgreSQL hands those ids out again, with no
write that could be captured, which is [a bug of its own](postgres-copy-newer-than-its-wal.md).

**Cause.** pgrx panics when it turns text that is not UTF-8 into a string.

**Fix.** The functions take their arguments as bytes, and refuse such text with 0A000.

**Test.** `postgres::standbys_and_copies::an_argument_that_is_not_utf8_is_refused` and `a_restore_that_first_drops_the_primary_key_works_once_the_index_is_dropped`, `postgres::wal::a_plain_copy_of_a_running_server_is_right_or_refuses`, and the two `postgres::wal::a_power_cut_without_fsync_*`.

**Cost.** None.
