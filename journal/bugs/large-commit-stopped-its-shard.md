# A large commit stopped all other commits to its shard

Harm: hang
State: partly fixed

**How it showed.** While a replica applied an `UPDATE` of five million rows, which took 10 s, other commits to the shard failed (`large_commit_stops_its_shard`).

**Cause.** A leader acknowledged only 64 entries beyond those that its replica had applied. The replay also kept one of the few threads that all of a node's replicas share.

**Fix.** The leader acknowledges up to 8 MiB ahead, which is some 70,000 small commits. A large replay hands its thread's other replicas to another thread. Searches of the shard at later snapshots still wait for the replay. So do commits once those 8 MiB are used, or behind a batch of over 64 KiB from another bulk writer. Ending that needs a replay in steps.

**Test.** `it_runs_ahead_of_the_replica_by_many_small_batches_or_a_few_large_ones`. What remains is shown by `a_large_commit_delays_other_bulk_writes` in `tests/known-issues`.

**Cost.** Under more writes than it can index, a replica may fall up to 8 MiB behind before writers are slowed.
