# A prepared search failed if it had waited for a migration

Harm: broken promise
State: fixed
Found by: independent testers of everyday use and of known bugs (models)

**How it showed.** After a driver had prepared a search, it failed with 42P01 whenever it had waited for a `TRUNCATE`, a rewrite or a swap of its table. A prepared `SELECT` went on.

**Cause.** A search locked its table while it was planned, so with a cached plan it took its snapshot before the lock.

**Fix.** The table is added to the plan's range table, so PostgreSQL locks it before each use. SQL's own `EXECUTE` takes its snapshot before it looks at the plan, so under READ COMMITTED one that searches is given a new snapshot as it starts. That was at first missed within `EXPLAIN ANALYZE` and `CREATE TABLE AS`.

**Test.** `a_prepared_search_that_waits_for_a_migration_sees_its_outcome`, `an_execute_that_waits_for_a_migration_sees_its_outcome` and `so_does_an_execute_within_another_command`.

**Cost.** PL/pgSQL no longer treats a search as a simple expression, and starts an executor for it.
