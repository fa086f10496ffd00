# Releasing a pin freed nothing on a low disk

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Pins had filled one node. They were released, and it kept 60,000 pinned versions, and stayed out of its shard.

**Cause.** The horizon waited behind a commit whose changes the replica would not take until it had room.

**Fix.** A low node goes on taking changes down to half of its reserve. Below that, the replica is deleted and copied again, once its peers are so much smaller that this gives it room (`node/shards/starting_over.rs`). Horizons still never overtake commits.

**Test.** `releasing_a_pin_frees_a_node_that_has_missed_a_commit` in `tests/suite/small_disks`.

**Cost.** A copy of the shard, during which it has one replica fewer.
