# A refused row closed its transaction's earlier tokens, and outlived its savepoint

Harm: broken promise
State: fixed
Found by: an independent tester of the core and the record (a model)

**How it showed.** Beside PostgreSQL, on a low disk, a transaction deleted a row, took a token, inserted rows in a savepoint and rolled that back. Every statement succeeded. The token got 404, and `COMMIT` got 53000 (`a_refused_row_closes_an_open_transactions_earlier_token`).

**Cause.** The relay gave the whole writer up at the first change that the link refused. The stand-in fails only the statement.

**Fix.** The relay keeps the writer, and notes the first command of which it lacks a change (`relay/session.rs`). It can neither search nor commit until that command has been rolled back, which the backend now reports.
When a prepared transaction is sent again, its rolled-back changes are left out, since one could be refused again.

A writer that has no token and runs out of the nodes' memory is still given up at once, and its commit gets 53000. Otherwise the writers that it competes with would fail with it.

**Test.** `postgres::refused_changes`.

**Cost.** Such a writer's earlier changes stay on the nodes until its transaction ends. A rollback to a savepoint that undoes a change sends the relay one more frame.
