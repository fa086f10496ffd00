# A row that a low disk refuses closes its transaction's tokens, and outlives its savepoint

Harm: broken promise
State: open
Found by: an independent tester of the core (a model)

**How it showed.** A transaction deleted a row, took a token, inserted rows in a savepoint and rolled that back. No statement failed, but the token got a 404, and the commit 53000.

**Cause.** A backend does not wait for its rows to be admitted. When one is refused, the relay fails the whole writer and closes its tokens, since they might lack that row. It does not record which command was refused.

**Fix.** None yet. The relay would have to keep that command, close only the tokens that see it, and clear the failure once it and all later ones are rolled back. A mistake there would commit without a row.

**Test.** `a_refused_row_closes_an_open_transactions_earlier_token` in `tests/known-issues` is expected to fail.
