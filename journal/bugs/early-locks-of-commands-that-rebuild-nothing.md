# Commands that rebuild nothing wait for the writers of a view's other tables

Harm: other
State: open
Found by: an independent tester of the fixes to locks (a model)

**How it showed.** Widening an unused `varchar` in a migration's second command deadlocked with a writer of another table. `TRUNCATE` also still deadlocks beside steady writers that use the tables in both orders.

**Cause.** [Locks are taken early](../locks-of-a-build.md) for every `ALTER COLUMN TYPE` and `CREATE OR REPLACE VIEW`, when it is not yet known whether they change any row.

**Fix.** None yet.

**Test.** `widening_a_column_deadlocks_with_a_writer_of_another_table` and `truncate_deadlocks_with_a_stream_of_brief_writers` in `tests/known-issues` are expected to fail.
