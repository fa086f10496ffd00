# A first build failed in a migration's transaction

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After `CREATE EXTENSION` or `GRANT` in the same transaction, `create_index` failed with "the table
was never free of writers", on an idle database (`first_build_in_a_migration`).

**Cause.** A worker adds a table's triggers in a transaction of its own. It could not see the uncommitted extension, and
it waited for the caller's new row in `pg_class`, which `GRANT` writes without a lock.

**Fix.** The caller adds the triggers itself if it has written either row.

**Test.** The scenario `postgres/building/within_a_migration`.

**Cost.** Other writers of the table then wait until the migration ends.
