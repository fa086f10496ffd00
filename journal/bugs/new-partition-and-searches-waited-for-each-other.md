# Under the connector, a new partition's build and the table's searches waited for each other

Harm: hang
State: fixed
Found by: an independent tester of the clients (a model)

**How it showed.** Each new partition stopped the application's writes for 2 s, and searches for up to 11 s.

**Cause.** The build needs a lock on the table. A transaction that held a conflicting one searched, and that search waited for the build, until the build's `lock_timeout`. The next attempt came after a doubling delay.

**Fix.** A token's search does not wait for a table that has yet to be prepared, or that its snapshot sees so. No generation could answer it.

**Test.** `managed::open_transactions::a_writers_search_does_not_wait_for_the_build_that_waits_for_it`.

**Cost.** Such a search is refused at once, and no longer after the build.
