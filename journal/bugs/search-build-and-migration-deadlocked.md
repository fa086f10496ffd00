# A search, the build that it waited for and a migration deadlocked

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** With searches in SQL running, the second of two migrations took 2.1 s every time, and the build failed on a lock.

**Cause.** The search held its table's lock while it waited for the build. The migration waited for the search, and the build's lock queued behind the migration. PostgreSQL cannot see the first wait.

**Fix.** Once a build's lock has been refused for 100 ms, no search waits for that build. It goes on asking, and does not fail.

**Test.** `managed::build_locks::no_search_waits_for_a_build_that_is_queued_behind_a_migration_which_waits_for_the_search`.

**Cost.** Those searches are refused as stale.
