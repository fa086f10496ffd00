# A function read by other definitions than its statement's search

Harm: wrong answer
State: fixed
Found by: an independent tester of the fixes to locks (a model)

**How it showed.** After a view's function was replaced, `SELECT lamps(), snapdex.search(…)` counted 100 rows and 0.

**Cause.** Since [readers are no longer locked out](../locks-of-a-build.md), such a statement must be refused. But only a query that both read and searched was checked, and a function's query is another.

**Fix.** A query that runs at its caller's snapshot hands its plan's time to that caller.

**Test.** `so_is_one_that_reads_the_table_in_a_function` in `tests/suite/postgres/migration_locks.rs`.

**Cost.** Every query in the server is entered in a list while it runs.
