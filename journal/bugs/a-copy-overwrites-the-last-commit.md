# A disk from a copy of the database can overwrite the original's last commit

Harm: lost data
State: partly fixed

**How it showed.** In the simulation of a Raft group. The stores' disks are copied while they run, and the copy is started elsewhere and elects a leader. The original commits exactly one more write. All its stores then restart, and one of them is given the copy's disk. That store is elected, and overwrites the acknowledged entry.

**Cause.** A commit index was saved only with a later write, so no disk said that the last entry was committed. A log with a later term at that index is then just what Raft allows within one history. The rule that a term's second entry proves its first does not help, since the fork is within the term.

**Fix.** A store that has written nothing for 200 ms saves its commit index. The bug remains if every store that has the entry stops within that time, nothing else was logged after the copy was made, and one of them next starts on the copy's disk. Saving the index before each acknowledgement would close it, at the price of a second round of fsyncs in every commit. So might marking the first term of a restore in the lineage, for copies that know that they are copies. Neither has been tried.

**Test.** `the_last_commit_of_an_idle_group_is_defended_against_a_copy`. What remains is shown by `a_commit_just_before_a_power_cut_is_defended_against_a_copy`, which is expected to fail.

**Cost.** One more fsync on each store whenever the database falls idle.
