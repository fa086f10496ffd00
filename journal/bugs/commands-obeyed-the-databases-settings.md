# `rebuild` and `verify` failed under the database's settings

Harm: other
State: fixed
Found by: an independent tester of operations (a model), and one of the operator's tools (a model)

**How it showed.** `rebuild` failed under a database's `statement_timeout` (`rebuild_fails_under_the_databases_statement_timeout`). `verify` called a right view wrong under `extra_float_digits = 0` (`verify_fails_a_right_view_under_extra_float_digits`).

**Cause.** Their sessions took the settings that were meant for the application.

**Fix.** Both turn PostgreSQL's timeouts of statements and transactions off for their own transactions, and `verify` prints floats and bytes as the index does.

**Test.** `postgres::commands::a_rebuild_outlasts_the_databases_statement_timeout` and `verify_reads_all_the_digits_of_a_float`.

**Cost.** None.
