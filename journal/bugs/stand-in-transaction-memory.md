# A transaction's tokens, row locks and DDL filled a store's memory

Harm: crash
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `tokens_exhaust_memory`, `row_locks_are_not_charged` and `uncommitted_ddl_is_not_charged`.

**Cause.** Only changes of rows counted against `--max-changes`.

**Fix.** All three count now, and locks are charged after each batch of rows.

**Test.** `tokens_are_charged`, `row_locks_are_charged` and `uncommitted_definitions_are_charged`.

**Cost.** Transactions that hold very many of them can get 53000.
