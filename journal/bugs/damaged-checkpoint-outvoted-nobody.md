# A store with a damaged checkpoint did not help to outvote an abandoned folder

Harm: hang
State: partly fixed
Found by: an independent tester of the fixes to the stores' histories

**How it showed.** One of three stores came back with its folder from before a restore, while another restarted with a damaged checkpoint. The two other logs agreed, but the database stayed down.

**Cause.** Since [an earlier fix](latest-folder-outvoted-after-a-rollback.md), a store outvotes nobody until it has replayed its log, which may note a loss. Without a checkpoint it cannot replay, and no peer gives it one while the histories are rivals.

**Fix.** Such a store counts if a sound store of the same history has committed at least as much. That one replays the same entries, and so answers for both.
It is not enough that the sound store *has* the entries: it does not apply a note of a loss until it knows that to be committed. The model shows the latest log being outvoted then.

**Still open.** The stores wait if the damaged one has committed more than the sound one, or if their history has noted a loss. To end the first wait, move the abandoned folder away and start that store with an empty one.
Letting the damaged store copy a checkpoint while the histories are rivals was considered. But a store's checkpoint can become the base of its log, so a copy could make a majority for the wrong history.

**Test.** `a_member_that_cannot_replay_its_log_counts_if_a_sound_one_has_its_commits` and `a_member_that_cannot_replay_its_log_does_not_count_if_it_has_committed_more` in `consensus`, and `a_rollback_that_some_know_of` in the model.
`a_store_with_a_damaged_checkpoint_is_ahead_of_the_only_sound_one` in `tests/known-issues` is expected to fail.

**Cost.** A running store is sound until it has applied the note of a loss, which is a moment after it has committed it. In that moment it now answers for a peer that is replaying, too. A latest folder that comes back just then is set aside, like one that comes before the loss is found.
