# A copy of a running PostgreSQL was not noticed if it was put back over its folder

Harm: wrong answer
State: partly fixed
Found by: an independent tester of the extension

**How it showed.** A plain copy had a table that was [newer than its WAL](postgres-copy-newer-than-its-wal.md). It was put back over the server's folder with `rsync -a --delete` or `cp -a`. No index was rebuilt, the table went from 100 rows to 70, and searches still counted 100.
The same happened in an empty folder, if the server had been shut down before the copy reached `snapdex/`.

**Cause.** `snapdex/running` was one file for a relay's whole life. `rsync` skipped it and `cp` overwrote it in place, so it kept its birth time. And a shutdown removed it, while a missing marker shows nothing.

**Fix.** The marker is made anew with each of the relay's checkpoints. It has a second name, so `cp -a` replaces it, and its modification time changes whenever the WAL has grown, so `rsync` does too.
A clean shutdown is recorded in the marker. If the control file disagrees at the next start, the folder is a copy. A missing marker still shows nothing, so an upgrade after a crash rebuilds no index.

A marker that was copied in a crashed server's last 0.1 s of writing, or afterwards, is still left in place by `rsync`. So is one from its last 10 s, by a tool that overwrites every file in place.
Only the relay renews the marker, so those windows also cover any time before the crash in which it was paused. The script that first showed the bug kills the server within the 0.1 s, and so still fails with `rsync`.
Nothing then tells the folder from one that crashed, except the times of the inodes' last changes, which `chown` alters too. This is the same open issue as that of disk snapshots, and [docs/postgres.md](../../docs/postgres.md#copies-of-a-running-server) lists the cases.

**Test.** In `postgres::newer_tables`: those named `a_copy_is_noticed_if_…`, `the_marker_looks_changed_to_rsync_once_the_wal_has_grown` and `no_way_of_stopping_a_server_is_taken_for_a_copy`.
Two scripts in `tests/known-issues/postgres` do what `rsync -a` does, and are expected to fail: `a_copy_is_put_back_over_a_server_whose_relay_was_paused.py`, and `a_copy_is_put_back_over_a_server_that_crashed_just_afterwards.py`, which is a race.
There is none for a tool that overwrites files in place, or for a copy that lacks the marker.

**Cost.** While the WAL grows, the relay syncs one more small file every 10 s, and sets its time up to 20 times per second. A copy of a server that had an immediate shutdown, or was shut down on a full disk, now rebuilds its indexes.
So does a server that is shut down, started without the extension, and then crashes.
