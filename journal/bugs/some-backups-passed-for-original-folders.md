# Folders put back by `rsync`, or from before the upgrade, followed the deposed primary

Harm: wrong answer, loss
State: fixed
Found by: an independent tester of the cluster's fixes (a model)

**How it showed.** After a failover the new primary went down, and every node's folder was put back from an earlier backup. Searches counted the deposed primary's rows, and it committed. [The wait for a silent standby](whole-map-went-back.md) did not begin if `rsync -a` put the folders back, or if the last release had made the backups.

**Cause.** A node knows a copy by the birth time of the file `birthmark`. That file never changed, so `rsync` left it in place. And a folder of the last release has no recorded birth time to compare it with.

**Fix.** Each write to a node's log changes that file's modification time, as a store's does. A node also takes its folder for a copy if the log's file `reach` is one, which shows in the last release's folders too.

**Test.** `so_do_folders_in_which_only_changed_files_are_put_back` and `so_do_backups_without_an_id_such_as_those_of_format_8`.

**Cost.** Two more system calls for each batch that a node writes to its log. That was not measured. Both signs need a file system with birth times.
