# A file that gave EIO restarted its process every five seconds, for ever

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** `unreadable_file_restarts_a_node_for_ever` and `unreadable_log_restarts_a_process_for_ever` never turned green.

**Cause.** EIO from reading a replica's small file, or from backing up the newest log file, counted as a failed disk. The test write then succeeded, so the process started again and met the same file.

**Fix.** EIO from a read is damage to that file, so it is replaced from a peer. The newest log file is now read and written in two steps, so that the two kinds of error can be told apart.

**Test.** `damage::a_file_that_cannot_be_read_is_replaced_from_a_peer`.

**Cost.** None.
