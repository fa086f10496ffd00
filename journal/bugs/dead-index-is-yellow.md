# An index that could never answer again was yellow, and took commits

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two of a shard's nodes lost their disks while the third was behind, and the database's leader changed. Every search then failed, while health was yellow with no problem listed (`a_dead_index_is_yellow_and_takes_commits`).

**Cause.** A loss was noticed only within one incarnation's stream. A replica that lacked the changes of an earlier incarnation's commit waited for them for ever.

**Fix.** Each stream sends its first, empty batch without waiting for a write. A replica fails when its next commit needs changes of an incarnation that its stream has left. The link also gives up a shard of which every replica lacks its backfill, or needs feed that is no longer kept. The index is then marked as stale and rebuilt, and `problems` names it meanwhile.

**Test.** `a_shard_that_lacks_changes_of_an_earlier_incarnation_is_rebuilt`, and the index's script `failure_on_changes_that_can_never_arrive`.

**Cost.** One more entry in each shard's log for each incarnation.
