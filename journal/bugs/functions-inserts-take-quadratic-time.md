# Under the connector, a function's inserts took quadratic time

Harm: other
State: fixed
Found by: an independent tester of clients (a model)

**How it showed.** A PL/pgSQL loop put 160,000 rows into a table with a deferred foreign key in 45 s, against 2.9 s in the last release.

**Cause.** For each row that a function wrote, the trigger's condition tried a command that always failed, to see from the error whether it was within `REFRESH MATERIALIZED VIEW`. Each rollback walks all the deferred triggers.

**Fix.** The command now succeeds unless the operation is restricted.

**Test.** `a_functions_writes_cost_no_more_beside_many_deferred_triggers` in `tests/suite/managed/own_edits.rs`.
