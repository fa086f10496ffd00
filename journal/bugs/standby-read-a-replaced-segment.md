# A standby's search missed commits after a segment came from the archive

Harm: wrong answer
State: fixed
Found by: an independent tester (a model)

**How it showed.** A standby had a `restore_command`, and streaming broke. In one statement SQL had rows 2, 3 and 4, and `snapdex.hits` had 1, 2 and 3, for as long as replay waited. More often the worker died of "invalid record length", which ended every report there.

**Cause.** PostgreSQL restores a segment by replacing the file that it had streamed a part of. Our reader kept the old file open, whose tail was a recycled segment's. It took those bytes for the length of a long record that had yet to be flushed, and stopped with no error. A search then assumed that the feed had all that was replayed.

**Fix.** Before each read, and after it has learnt how far replay has got, a standby's reader checks whether another file has taken its own one's name. A read that stops short of the replay is now an error, so searches are refused whatever the cause.

A standby that follows a failover through the archive replays the old timeline's end from the new timeline's file. A second tester showed that our error then ended its reports. So a read that fails is tried again from the latest timeline's file. Always preferring that would be wrong, since it may be half streamed.

Our first fix opened the files anew for every read. The tester's script then could not be set up, because a quick restartpoint removed the segment that the worker had yet to finish, which an open file survives.

**Test.** `a_segment_that_replaces_the_streamed_one_is_read_and_ends_no_report` and `a_report_outlasts_a_failover_that_its_standby_follows_through_the_archive`.

**Cost.** Four calls of `stat` and one more page for each read that has new WAL. A file that an operator has removed is noticed 2 s later.
