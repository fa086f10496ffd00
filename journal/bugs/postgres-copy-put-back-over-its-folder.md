# A copy of a running PostgreSQL was not noticed if it was put back over its folder

Harm: wrong answer
State: fixed
Found by: an independent tester of the extension

**How it showed.** A plain copy had a table that was [newer than its WAL](postgres-copy-newer-than-its-wal.md). It was put back over the server's folder with `rsync -a --delete` or `cp -a`. No index was rebuilt, the table went from 100 rows to 70, and searches still counted 100.
The same happened in an empty folder, if the server had been shut down before the copy reached `snapdex/`.

**Cause.** `snapdex/running` was one file for a relay's whole life. `rsync` skipped it and `cp` overwrote it in place, so it kept its birth time. And a shutdown removed it, while a missing marker shows nothing.

**Fix.** The marker is made anew with each of the relay's checkpoints. It has a second name, so `cp -a` replaces it, and its modification time changes whenever the WAL has grown, so `rsync` does too.
A clean shutdown is recorded in the marker. If the control file disagrees at the next start, the folder is a copy. A missing marker still shows nothing, so an upgrade after a crash rebuilds no index.

A marker that was copied in a crashed server's last 0.1 s of writing, or afterwards, is still left in place by `rsync`. So is one from its last 10 s, by a tool that overwrites every file in place.
Only the relay renews the marker, so those windows also cover any time before the crash in which it was paused.
Those copies are now found by [the check after every crash](../postgres-epochs.md#the-check-after-a-crash).

**Test.** In `postgres::newer_tables`: those named `a_copy_is_noticed_if_…`, `the_marker_looks_changed_to_rsync_once_the_wal_has_grown` and `no_way_of_stopping_a_server_is_taken_for_a_copy`.
`a_copy_that_keeps_its_marker_is_found_out_by_its_pages` and `a_copy_is_found_out_although_the_relay_was_paused_until_the_crash` cover the rest.

**Cost.** While the WAL grows, the relay syncs one more small file every 10 s, and sets its time up to 20 times per second. A copy of a server that had an immediate shutdown, or was shut down on a full disk, now rebuilds its indexes.
So does a server that is shut down, started without the extension, and then crashes.
