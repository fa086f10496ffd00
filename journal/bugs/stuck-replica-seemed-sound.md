# After a restore, a replica that was stuck behind two failed ones kept its index from being rebuilt

Harm: hang
State: fixed

**How it showed.** The stores were restored. Two of a shard's nodes had folders from a few seconds before the backup, and the third had none. Commits then failed for good, and health was red with no problem named. A script of those steps met it in about one restore of three.

**Cause.** The two older replicas failed, as they must. The empty one had copied one of them just before, and without a leader it never reached the commit at which they failed. So it counted as sound, and the link waited for it to refill the others, which failed again after each copy.

**Fix.** A shard is also given up if it has no leader, most of its replicas have failed, and every sound one is behind them and has not advanced for 15 s.

**Test.** `a_sound_replica_that_is_behind_a_failed_majority_must_make_progress` covers the rule. `a_shard_whose_only_sound_replica_is_stuck_behind_two_that_failed_is_given_up` brings a real cluster to the same state, by a repeated key.
The race after a restore needs thousands of commits, so no test plays it. By hand, its script stalled in five runs of six without the fix, and in none of five with it.

**Cost.** If two replicas fail by themselves while the third lags, and copying it takes over 15 s, the index is rebuilt needlessly.
