# Health was yellow while every commit failed

Harm: other
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** One replica was copying its shard, and another was down. No commit succeeded, and health was yellow.

**Cause.** Any group with a leader was at least yellow, and a follower that waits for a copy keeps its leader in office.

**Fix.** `node/shard_problems.rs` makes health red, and says why, if a majority needs a replica that waits for a copy, if a shard refuses all new rows, or if no replica has room for the latest commit. The link and the status share the rule for refusing rows.

**Test.** `health_is_red_while_a_majority_needs_a_replica_that_is_being_copied` and `low_disks_refuse_new_rows_under_red_health_and_take_deletions` in `tests/suite/small_disks`.

**Cost.** None.
