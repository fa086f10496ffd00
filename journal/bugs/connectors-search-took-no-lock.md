# Under the connector, a migration came between a search and the rest of its statement

Harm: wrong answer
State: fixed
Found by: independent testers of the clients (models)

**How it showed.** A statement searched a table, and then called a function that counted it. The counts differed after a `TRUNCATE`, a partition's `TRUNCATE`, a `DETACH`, a swap of tables or a rewrite, whether that began after the search or was open already. A plain `SELECT` keeps all five out.

**Cause.** The search took no lock on its table.

**Fix.** It takes `ACCESS SHARE`, waits no longer than its timeout, and looks the name up again. See [the decision](../connector-search-locks.md).

**Test.** The tests in `managed::table_locks`.

**Cost.** Migrations and searches in SQL wait for each other, and each partition takes a lock.
