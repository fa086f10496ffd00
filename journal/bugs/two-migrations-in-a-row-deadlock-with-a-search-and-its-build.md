# With the connector, two migrations in a row deadlock with a search and its build, which stalls the table for 2 s

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: no build times out, and neither the second command nor the application's reads wait for long. Got: a search holds its lock while it waits for the build, the second command waits for the search, and the build and all the application's queries wait for the second command. PostgreSQL cannot see that cycle. It ends when the build fails after 2 s.

**Cause,** as read from the code or the manual. The search holds its lock while it waits for the build, which queues behind the second migration. PostgreSQL cannot see the first wait.

**Test.** [`two_migrations_in_a_row_deadlock_with_a_search_and_its_build`](../../tests/known-issues/connector/two_migrations_in_a_row_deadlock_with_a_search_and_its_build.py) has the steps, and is expected to fail.
