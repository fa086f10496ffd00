# `verify` and `rebuild` failed through PgBouncer

Harm: other
State: fixed
Found by: an independent tester of the operator's tools (a model)

**How it showed.** In transaction mode they got `prepared statement "s0" does not exist`.

**Cause.** They prepared and executed in separate transactions.

**Fix.** Nothing is prepared or set outside a transaction (`cli/sql_session.rs`).

**Test.** `postgres::finding_tables::they_work_through_a_pool_of_transactions`.

**Cost.** None.
