# One copied folder and a dead standby stopped all writes

Harm: hang
State: fixed
Found by: an independent tester of the cluster's fixes (a model)

**How it showed.** The standby was dead, the three nodes were stopped, and one's folder was moved to another disk with `cp -a`. After they started, nothing committed until `snapdex vouch`.

**Cause.** [An earlier fix](whole-map-went-back.md) kept the copy's voter out of its group until the standby answered or the others had a leader. But the others had restarted too, so they needed either that voter or the standby.

**Fix.** The copy asks the voters whether their folders are the ones whose maps were last confirmed. If at least half are, every majority includes one of them, so they know of any grant, and the copy joins as any old disk does. An empty folder does not count.

**Test.** `one_copied_folder_beside_originals_does_not_wait`. `so_does_one_such_folder_beside_empty_ones` shows that the wait stays where it is needed.

**Cost.** Protocol 15 has one more request. A node of the last release refuses it, and does not count. A snapshot passes for an original, so a copy beside snapshots no longer waits.
