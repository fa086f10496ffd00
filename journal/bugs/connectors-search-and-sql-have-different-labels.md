# Under the connector, one statement has two names for a renamed label

Harm: wrong answer
State: open
Found by: an independent tester of clients (a model)

**How it showed.** A READ COMMITTED transaction ran a prepared statement after another had renamed a label. Its SQL printed the old name, and its search the new one.

**Cause.** The search follows the statement's snapshot. PostgreSQL prints labels from a cache that it refreshes only at a new lock.

**Fix.** None yet. The extension can see the invalidations, but a function in SQL cannot tell what that cache held before it was called.

**Test.** `a_readers_sql_and_search_have_different_labels_under_the_connector` in `tests/known-issues` is expected to fail.
