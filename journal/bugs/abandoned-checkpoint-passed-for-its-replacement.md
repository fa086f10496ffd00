# A replica took its abandoned checkpoint for the copy that was to replace it

Harm: broken promise
State: fixed

**How it showed.** In the consensus simulation. A replica restarts with a checkpoint whose last entry the group has abandoned. It fetches a peer's checkpoint at the very same index, and stops again before it has installed that.
It then took the leader's entries on top of its old checkpoint, so its state differed from its peers' for good.

**Cause.** [The log saves a copy's origin](replica-kept-a-checkpoint-of-an-abandoned-history.md) before the copy is installed, and a member that starts with a checkpoint at that index takes it for the copy. An earlier copy at that index was allowed for, but not the member's own checkpoint.

**Fix.** The origin of the member's own checkpoint is saved too, if the copy has the same index and another last entry. A member that starts with both origins replaces its checkpoint.

**Test.** `an_abandoned_checkpoint_is_not_taken_for_the_copy_that_was_to_replace_it`.

**Cost.** A member that stops just after it has installed such a copy fetches it again.
