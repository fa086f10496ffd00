# The promise checker blamed a relay that took a higher incarnation late

Harm: test fault
State: fixed

**How it showed.** Seed 500,006 on PostgreSQL reported that the relay had restarted unasked, and that two pins had ended. It was a second after the cluster had recovered from a restore.

**Cause.** A restored relay [starts again](../histories-before-epochs.md#a-restored-database-takes-an-incarnation-above-the-nodes) when it meets a node that knows a later incarnation. The checker allowed that only until the first commit and answers after the restore, and those can come sooner.

**Fix.** After a restore, the checker takes such restarts from the relay's log, and treats each as one that it has caused. Any other restart is still a violation.

**Test.** `a_relay_that_ends_unasked` is unchanged. The race is rare, and no test plays it.

**Cost.** None.
