# A disk from a copy of the database could overwrite the original's last commit

Harm: lost commit
State: fixed

**How it showed.** In the simulation of a Raft group. The stores' disks are copied while they run, and the copy is started elsewhere and elects a leader. The original commits exactly one more write. All its stores then restart, and one of them is given the copy's disk. That store is elected, and overwrites the acknowledged entry.

**Cause.** A commit index was saved only with a later write, so no disk said that the last entry was committed. A log with a later term at that index is then just what Raft allows within one history. The rule that a term's second entry proves its first does not help, since the fork is within the term.

**Fix.** Each store saves its commit index as soon as that advances, and tells the leader. The leader neither acknowledges nor applies an entry until a majority has saved an index that covers it. The leader's own disk would not do, since it may be the one that is replaced. What is committed, and who may vote, are as before.

A first fix saved the index after 200 ms without a write, which left that window open. Marking the first term of a restore in the lineage would cost commits nothing, but would miss a copy that does not know that it is one, such as a clone of a disk.

**Test.** `a_commit_just_before_a_power_cut_is_defended_against_a_copy`, with each store down and each disk replaced in turn, and `a_store_neither_acknowledges_nor_applies_an_entry_until_a_majority_has_saved_its_commit`.

**Cost.** With more than one store, each entry of the stores' log waits for two rounds of messages and fsyncs in place of one. One client's inserts, on a busy machine with a debug build, had a p50 of 4.1 to 5.8 ms in three runs, against 2.6 to 4.8 ms before. The effect on throughput has not been measured. The Raft protocol has one more message. Shards, the map, an only store and PostgreSQL pay nothing.
