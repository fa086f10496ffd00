# A token under READ COMMITTED held back all cleanup

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Beside an idle transaction that had taken one token, 20 updates of 1,000 rows left 20,000 dead versions, against 1,000 under REPEATABLE READ (`read_committed_token_holds_cleanup`).

**Cause.** The snapshot that keeps `VACUUM` from the token's rows also keeps the backend's `xmin`. The relay took that for a statement that might still search.

**Fix.** After each statement, such a backend says in shared memory whether that snapshot is its only one. If it is, and the backend is waiting for its client, the relay keeps only the spans of its tokens. An open cursor or portal still holds cleanup back, as it does without a token.

**Test.** The tests in `postgres::cleanup`.

**Cost.** A hook at the end of every query, which reads two thread-local variables.
