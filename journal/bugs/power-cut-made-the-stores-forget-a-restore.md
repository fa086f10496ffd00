# A power cut made the stores forget that they had been restored

Harm: hang
State: fixed
Found by: the simulation, in seed 13 of `a_restore_loses_only_what_its_backup_lacks`

**How it showed.** The stores and the nodes were restored, and lost power 0.4 s later. The cluster became green. Then one node got its disk from before the restore, and commits failed with 25006 until an operator accepted the loss.

**Cause.** The stores note a restore in their first incarnation, so that later signs of the abandoned history are explained. Until then they kept it only in memory, but had already saved that their folders were no longer copies.

**Fix.** The same write now saves the restore, with the first term after the restored logs. A leader notes it unless an incarnation has begun in that term or since. An operator's `accept-loss` is still kept in memory until it is logged, so a crash just then means that it is asked for again.

**Test.** `a_restore_is_remembered_after_a_restart_but_not_by_a_copy` in `consensus`. It shows that the restore is saved, and not that a leader then notes it.
The cause was read from the seed's log. A seed's run changes with the build, so this one could not be replayed: 284 other seeds passed without the fix, and 600 with it.
The same test failed once more, at `f765ab24a`, on a machine whose disk was full. That log was not kept.

**Cost.** A new kind of provenance in the log's hard state, in format 9.
