# A plain SQL report made every node grow with each commit

Harm: crash
State: fixed for REPEATABLE READ with the extension; open for a long READ COMMITTED statement and the connector
Found by: an independent tester (a model)

**How it showed.** Beside a `pg_dump`, or any report that had not searched, a node of 256 MiB grew by 200 bytes for each commit and shard, to 749 MiB after 554,000 commits.

**Cause.** The relay sees only a backend's `xmin`, so it kept every position from there on. A replica can combine undo records only between kept positions, and so held one for each commit.

**Fix.** A backend says in shared memory that its transaction has taken its only snapshot. The relay then notes the next transaction id. Any commit with that id or a higher one was logged after all that the snapshot includes, so the position before the first such commit bounds the snapshot. The backend keeps that span, and no snapshot is closed.

Our first idea was to take the feed's head at the next poll as the bound. That needs the poll to follow a read of the WAL, which a standby's follower cannot promise. Registering at `BEGIN` would have made every REPEATABLE READ transaction wait for the relay.

A READ COMMITTED statement can take a new snapshot in any function, with no hook to tell us, and the connector cannot see a backend's isolation level. Those need the old undo records to be packed and put on disk, which is not built.

**Test.** `a_report_that_has_yet_to_search_keeps_nothing_of_later_commits` and `an_only_snapshot_keeps_nothing_from_the_first_commit_that_began_after_it`.

**Cost.** One store to shared memory for each statement of such a transaction.
