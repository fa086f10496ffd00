# A build lost its locks when the cursor that had run it failed

Harm: wrong answer
State: fixed
Found by: an independent tester of the clients and the extension

**How it showed.** A cursor's function wrote a table and called `snapdex.create_index`, and a later `FETCH` failed in a savepoint. Another session then deleted a row, the builder committed, and searches found that row for good.

**Cause.** Such a builder adds the triggers in its own transaction, and counts on its lock to keep writers out until it ends. The lock belonged to the cursor, and PostgreSQL releases the locks of a cursor that fails.

**Fix.** Whenever a transaction builds, drops or moves an index, the table's locks are also given to the subtransaction that did so (`TableId::keep_locks`). They then last exactly as long as the change does.

**Test.** `a_build_keeps_its_locks_although_the_cursor_that_ran_it_fails` in `postgres::newer_tables`.

**Cost.** None.
