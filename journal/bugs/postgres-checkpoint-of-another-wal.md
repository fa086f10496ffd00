# The relay trusted a checkpoint that the WAL no longer matched

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** After `pg_resetwal`, or in a plain copy of a running server, the WAL ended before the checkpoint's
position. The relay read nothing, and confirmed deletes never reached the index (`wal_reset_behind_the_relay`,
`plain_copy_of_a_running_server`). If the new WAL began just at that position, the index kept a commit that the table
had lost (`wal_reset_at_the_relays_place`).

**Cause.** The checkpoint was tied to the WAL only by the timeline, the slot and a position, all of which can repeat.

**Fix.** Each checkpoint has a nonce, which is flushed to the WAL before the file is written. A starting relay that does
not meet it in the WAL begins a new feed, in which every index is stale. It also asserts that it has read its own first
record back.

**Test.** `postgres::wal::a_checkpoint_that_is_later_than_the_wal_begins_a_new_feed`.

**Cost.** One small WAL record and one flush for each checkpoint, which is every 10 s while the WAL grows. The
checkpoint has a new format. One in the old format cannot be checked, so after the upgrade every index is stale until it
is rebuilt, and the log says so.
