# A replica that was stuck at the very commit at which the others failed kept its index from being rebuilt

Harm: hang
State: fixed

**How it showed.** A table had been idle, and then took one commit. Two of its shard's nodes came back with folders from before that commit, the third with none, and the database restarted.
In about one shard of eight, commits then failed for good, with every member up.

**Cause.** The [rule for a stuck replica](stuck-replica-seemed-sound.md) wanted it to be strictly behind the failed ones. But a replica that lacks a commit's changes stops just before that commit, whether it fails or waits.
So all three had the same position whenever the copied checkpoint had the rest of the log.

**Fix.** A sound replica counts as stuck if a commit waits there for its changes, and it is not past the first failure. If every node has answered or is gone, one failed replica is enough:
it does not vote, which stops a shard of two copies, and its log may be the only one that the others would vote for.

**Test.** `so_must_one_that_waits_for_the_very_commit_at_which_others_failed` covers the rule. The race was played by hand, with eight such tables.

**Cost.** If a replica fails by itself, the others lag and have no leader, and copying one takes over 15 s, the index is rebuilt needlessly.
