# Rebuilds that follow each other hold up a large commit on the stand-in

Harm: hang
State: open

**How it showed.** `bulk_commits_are_whole_beside_much_larger_ones_builds_and_a_change_of_leader` never ended on one core. It rebuilt the index in a loop until an update of 12,000 rows had committed six times,
and that update never committed. A commit of 500,000 rows waited likewise for a minute of rebuilds, and ended a second after the last.

**Cause.** A build never waits for a writer. So a writer must send all its changes to each new generation before it commits, and starts again if the next build begins first.

**Fix.** None. Only that table's large commits wait, and only while somebody keeps rebuilding its index. A build could wait for the commits that have already had to start again, but that is a new kind of wait, which the
search for deadlocks would have to know.

**Test.** `rebuilds_hold_up_a_large_commit_on_stand_in` in `tests/known-issues`, which is expected to fail. The test above checks what searches see, so it now makes at most ten rebuilds for each of those updates.

**Cost.** None.
