# A store with a damaged checkpoint did not help to outvote an abandoned folder

Harm: hang
State: fixed
Found by: an independent tester of the fixes to the stores' histories

**How it showed.** One of three stores came back with its folder from before a restore, while another restarted with a damaged checkpoint. The two other logs agreed, but the database stayed down.

**Cause.** Since [an earlier fix](latest-folder-outvoted-after-a-rollback.md), a store outvotes nobody until it has replayed its log, which may note a loss. Without a checkpoint it cannot replay, and no peer gives it one while the histories are rivals.

**Fix.** Such a store counts if a sound store of the same history has committed at least as much. That one replays the same entries, and so answers for both.
It is not enough that the sound store *has* the entries: it does not apply a note of a loss until it knows that to be committed. The model shows the latest log being outvoted then.

The stores still waited if the damaged one had committed more than the sound one (`a_store_with_a_damaged_checkpoint_is_ahead_of_the_only_sound_one`). But a store can read entries that it cannot apply.
So it now looks through its log as it starts, and tells its peers the last entry that notes or accepts a loss, or else where its log begins. The sound store need only have committed that one.
The damaged store then counts exactly when it would have after a replay, which is a step that the model already allows.

Two waits are right, and stay. In both, acknowledged commits are at stake.

- The history has noted a loss, so the third folder may have what it lacks.
- The sound store ends before the damaged one's log begins. The commits between were only in the damaged checkpoint and the replaced folder.

Letting the damaged store copy a checkpoint while the histories are rivals was considered. But a store's checkpoint can become the base of its log, so a copy could make a majority for the wrong history.

**Test.** `store_histories::a_store_without_its_checkpoint_helps_one_that_is_behind_it_to_outvote_the_third`, three tests named `a_member_that_cannot_replay_its_log_…` in `consensus`, and `a_rollback_that_some_know_of` in the model.

**Cost.** A store without its checkpoint reads its log once more as it starts.
A running store is sound until it has applied the note of a loss, which is a moment after it has committed it. In that moment it now answers for a peer that is replaying, too. A latest folder that comes back just then is set aside, like one that comes before the loss is found.
