# A large commit stopped all other commits to its shard

Harm: hang
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** While a replica applied an `UPDATE` of five million rows, which took 10 s, other commits to the shard failed (`large_commit_stops_its_shard`). After a first fix small commits went on, but one of 20,000 rows still waited for the whole replay.

**Cause.** A leader acknowledged only 64 entries beyond those that its replica had applied, and no batch of over 64 KiB. The replay also kept one of the few threads that all of a node's replicas share.

**Fix.** The leader acknowledges small batches up to 8 MiB ahead, which is some 70,000 small commits. Other batches are acknowledged on credit, which accrues at 8 MiB per second during a large replay, and at half of the replica's speed while it catches up afterwards. They wait in the log, on disk. A large replay also hands its thread's other replicas to another thread. A replay in steps would not have been enough: no seal can finish while a commit is half applied, so the tails would have filled.

**Test.** `bulk_commits_are_acknowledged_during_the_replay_of_a_large_one_and_applied_after_it` runs a real driver, log and replica, and holds the replay until 30 bulk commits have been acknowledged. Also `large_batches_are_acknowledged_while_the_replica_replays_a_large_commit`, `a_bulk_writer_goes_on_during_a_long_step_and_while_the_replica_catches_up`, `a_step_that_never_ends_does_not_fill_the_log` and `it_runs_ahead_of_the_replica_by_many_small_batches_or_a_few_larger_ones`.

**Cost.** Under more writes than it can index, a replica may fall 8 MiB behind before writers are slowed, and up to 1 GiB during large commits. Searches at later snapshots wait for the replay, and then for those writes. While the replica is behind, its leader decodes large batches twice. A leader cannot acknowledge past an entry that it did not propose, so a change of leader or members during the replay still makes writers wait for it.
