# The connector's search answered from before the migration that it had waited for

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A migration locked a table, copied the last rows into its indexed successor, and swapped the names. A `SELECT` that waited for it counted 1,000 rows, and a search 600. After `LOCK; DELETE; COMMIT`, a search returned the deleted rows.

**Cause.** A `SELECT` takes its snapshot after its locks, but a function has its statement's. `lock_searched` followed the name to the other table, and left the refusal to the connector, which made it only for tokens.

**Fix.** Two rules, both with 72000. `expect_same_table` looks the name up again in the catalogues as the snapshot sees them, which also covers a swap that commits without a wait. And a `READ COMMITTED` search notes the transactions whose locks it waits for, and is refused if one has committed rows. Refusing after every wait was rejected, since each `ADD COLUMN` would then fail searches.

**Test.** In `managed::table_locks`, `a_search_is_refused_if_its_name_meant_another_table_at_its_snapshot` and `a_search_that_has_waited_for_changes_to_the_rows_is_refused`.

**Cost.** One more lookup in `pg_class` for each search in SQL. A migration's rows count in any indexed table, not only the one that is searched.
