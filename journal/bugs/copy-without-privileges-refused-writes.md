# A copy that was restored without privileges refused the application's writes

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** After `pg_dump --no-acl`, every write to an indexed table got 42501, "permission denied for schema snapdex".

**Cause.** The triggers' functions ran as the writer, and called other functions by name.

**Fix.** For a writer who cannot use the schema, the row triggers' condition calls nothing, and returns true. The trigger's function, which PostgreSQL finds by OID, then applies the fence with the owner's rights. So does that for `TRUNCATE`. Skipping the fence would have lost it after a `REVOKE` on the live database. A writer still needs `EXECUTE` on `snapdex.note`, which PostgreSQL gives to everybody by default.

**Test.** In `managed::copies`, `a_copy_that_was_restored_without_privileges_takes_writes` and `a_writer_that_may_not_use_our_schema_is_indexed_and_fenced`.

**Cost.** A check of a privilege at a transaction's first row, and at each row that a function writes.
