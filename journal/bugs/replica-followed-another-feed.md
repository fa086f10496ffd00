# A replica that read the feed of an older copy of the database skipped commits for good

Harm: wrong answer
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** An older copy of PostgreSQL ran for a while, and then the real one again. The table had 69 rows, and a node that had been behind counted 83 (`older_copy_and_back`).

**Cause.** Reads, batches and empty ranges of the feed named only positions. A replica that was past the fork advanced over the copy's positions, and the real server's next incarnation then seemed to follow on.

**Fix.** All three carry the nonce in force. A replica advances only over what passes through its own cursor. The database refuses a cursor that its feed lacks, once it has confirmed that it leads, and the replica then fails. The proof also refuses a snapshot from beyond the point at which the replica left that snapshot's history. A node's subscription and its lease on the horizon now go back with a restored database.

**Test.** `crates/engine/index/tests/histories.rs`, `nothing_that_was_dispatched_in_one_history_moves_a_replica_of_another` in the node, `a_deposed_leader_does_not_tell_a_reader_that_it_has_diverged` in the link, and three guards of the model.

**Cost.** Format and protocol. Each batch of the feed is about 25 bytes longer.
