# A replica kept a checkpoint of an abandoned history, and skipped committed entries

Harm: broken promise
State: partly fixed

**How it showed.** B is rolled back while A is silent, and rejoins with C. A returns, is elected, and B copies its checkpoint. C is elected before B has gone on from there.
B then logged and acknowledged C's entries, but applied none up to the checkpoint's index, so its state differed from its peers' for good. It took 3 of 24,000 runs of the consensus simulation.
A shard's marks should keep such a replica from answering, which was not tried.

**Cause.** A peer's checkpoint counted as proven, since it holds only committed entries. With a witness, those can be abandoned.

**Fix.** The member notes the term of the checkpoint's last entry, from the lineage that its source has shown. Until its own log is committed that far, it replaces the checkpoint if a leader's lineage has another term there.
A replica that repairs itself, or has fallen behind the feed, copies any peer, and that copy is not compared. No run has shown harm from that.

**Test.** `a_checkpoint_of_a_leader_that_is_then_left_out_is_replaced`.

**Cost.** A replica copies twice if its source gave it a checkpoint of a later term than it had shown.
