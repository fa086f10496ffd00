# When a table held a key twice, deleting one row could remove the other from the index

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After a change of collation, PostgreSQL's primary key admitted a second row for a key. A `DELETE` of one of the two left the deleted row in the index and removed the live one (`collation_change_repeats_a_key`). The writer's own search did the same (`collation_change_and_own_search`).

**Cause.** A side record names only a key, and the replica ended whichever live version of that key it found first.

**Fix.** The replica looks the key up in every part, and requires each side record to name exactly one version. A commit that breaks the rule fails the replica, so that the index is rebuilt from its table. A writer's search that breaks it is refused. A REPEATABLE READ writer may rightly see a key twice and change its own row. Its search waits until the replica has applied the commit that ended the other row.

**Test.** The index's scripts `failure_on_ending_a_repeated_key`, `failure_on_ending_a_key_that_the_writer_repeated`, `failure_on_changes_out_of_turn`, `own_side_record_meets_a_repeated_key_later` and `own_side_record_waits_for_the_commit_that_freed_its_key`.

**Cost.** A commit, and a writer's search, look up each ended key in every part, where they used to check a guess. The lookup that made the guess is gone. A writer that repeats a key, ends it and searches gets a timeout instead of a clear refusal.
