# Rolled-back stores did not give way to the latest folder if a table had an index

Harm: hang
State: fixed
Found by: an independent tester of [the fix that made them give way](latest-folder-outvoted-after-a-rollback.md)

**How it showed.** All stores were rolled back by snapshots, and the loss was reported. One was given its latest folder a few seconds later. The database then took no sessions, and `snapdex accept-loss` was refused,
as if clients had committed in both histories. None had.

**Cause.** The rollback costs the index, so the database rebuilds it. A build logs an empty commit as its barrier, and that counted as a commit that must not be given up.

**Fix.** An empty commit does not count.

**Test.** `the_barrier_of_a_build_is_no_reason_to_keep_a_log_that_lacks_commits` in `crates/stand-in/store/src/replica/state/tests.rs`.

**Cost.** None.
