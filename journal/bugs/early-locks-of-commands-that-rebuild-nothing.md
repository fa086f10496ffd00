# Commands that rebuild nothing wait for the writers of a view's other tables

Harm: other
State: fixed, except for `TRUNCATE`
Found by: an independent tester of the fixes to locks (a model)

**How it showed.** Widening an unused `varchar` in a migration's second command deadlocked with a writer of another table. `TRUNCATE` also still deadlocks beside steady writers that use the tables in both orders.

**Cause.** [Locks are taken early](../locks-of-a-build.md) for every `ALTER COLUMN TYPE` and `CREATE OR REPLACE VIEW`, when it is not yet known whether they change any row.

The reverse mistake was made for `ADD COLUMN`, whose rewrite was never foreseen, and so deadlocked too.

**Fix.** The command is parsed first, and the locks are taken only if it will rewrite the table or change the view's query. A wrong forecast costs a wait or a deadlock, never a wrong index.

`TRUNCATE` stays open. With such writers, whichever lock it has, a writer that holds the other is waiting for it. To give way before `deadlock_timeout` would turn one 40P01 into a `TRUNCATE` that never ends and keeps stalling them.
The cure is to stop new transactions before their first lock on either table, and PostgreSQL has no hook there.

**Test.** `a_command_that_rebuilds_nothing_waits_for_no_writer_of_another_table` and `a_rebuild_within_a_command_lets_an_open_writer_go_on_to_other_tables`. `truncate_deadlocks_with_a_stream_of_brief_writers` in `tests/known-issues` is expected to fail.

**Cost.** Such commands on an indexed view or its tables are parsed twice.
