# A damaged batch at the end of an older log file restarted its member for ever

Harm: hang
State: fixed

**How it showed.** In the simulation, a member with one changed byte in a `.rewrite` file said "cannot open the Raft log: Invalid argument" every few seconds, and was never refilled from its peers.

**Cause.** The log's library takes a flaw in the last batch of any file for a torn write, and truncates the file. It opens older files only for reading, so that fails with EINVAL.
Since [the system's refusals are no longer taken for damage](intact-files-set-aside.md), this counted as a failed disk.

**Fix.** Our file system under the log reports an attempt to truncate such a file as damage, without calling the system.

**Test.** `log_store::tests::a_flaw_at_the_end_of_an_older_file_is_damage_and_not_a_failed_disk`.

**Cost.** None.
