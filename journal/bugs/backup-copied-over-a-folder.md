# Two stores whose backups were copied over their folders lost commits silently

Harm: lost commit
State: fixed

**How it showed.** With one store behind, the other two were restored by `cp -a BACKUP/. FOLDER`, and the nodes restarted. The database took writes without the later commits, and health was green.

**Cause.** A store knew a copy by the birth time of `log/birthmark`. Copying over a file keeps its birth time, so both stores took their logs to be whole.

**Fix.** The log's file `reach` is replaced by a new file at every start, and holds its own birth time. One from a backup is then either a new file or the old bytes in a later file, and in both cases
the two times differ. The store removes its birthmark before it opens the log, so it counts as a copy even if it crashes then. If `reach` is left out of the restore, the log ends before it, which is damage.

The time of the birthmark's last change would have been simpler. But `chown` and `chmod` alter it, and some orchestrators run those at every start, while `rsync` skips a file that looks unchanged.
[Snapshots of a file system](stores-rolled-back-by-snapshots.md) are another matter.

**Test.** `two_backups_that_are_copied_over_their_folders_wait_until_the_loss_is_accepted`, and against false alarms `two_stores_whose_files_were_touched_and_given_other_modes_need_no_operator`.

**Cost.** Three more fsyncs when a process opens its log, and eight more bytes in `reach`. A backup from an earlier release lacks them, and is not recognised.
