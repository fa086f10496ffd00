# A node lost a SIGTERM if it restarted itself while saving its bookmark

Harm: hang
State: fixed
Found by: a reader of the code

**How it showed.** A node whose disk had failed got SIGTERM, and the disk recovered before the node had ended. The node started again and ran on, so whoever had stopped it waited for ever.

**Cause.** A thread took the signal, and then saved the bookmark for up to 10 s. A restart replaces the program with all its threads, and nothing was left of the signal.

**Fix.** The thread only watches for the signal, and leaves it pending. A pending signal outlasts the restart, so the new program ends at once.

**Test.** `a_node_ends_on_sigterm_although_it_restarts_itself_meanwhile` in `tests/suite/full_disks.rs`.

**Cost.** None. In that case the node keeps the bookmark that it last saved, as after SIGKILL.
