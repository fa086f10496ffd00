# Asking for a rebuild refused an open transaction's own edits

Harm: refusal
State: fixed
Found by: an independent tester of the promises (a model)

A REPEATABLE READ transaction was told that the triggers were off.

**Cause.** Each request replaced them, and an older snapshot cannot tell a replaced trigger from a disabled one.

**Fix.** Only a trigger that is missing, off or for another key is replaced.

**Test.** `managed::own_edits::asking_for_a_rebuild_replaces_only_the_triggers_that_are_wrong`.

**Cost.** None.
