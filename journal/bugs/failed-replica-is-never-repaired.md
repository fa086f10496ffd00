# A replica that had failed went on leading, was never repaired, and gave its state to its peers

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** One bit of a key was wrong while one replica applied a commit. It stayed failed across restarts, beside two sound copies (`wrong_bytes_fail_a_replica_for_good`).

**Cause.** A failure was taken to mean that the database had sent something impossible, which no peer could mend. So the replica saved it, and took part in its group as before.

**Fix.** A failed replica is treated as a damaged one: it abstains, writes and exports nothing, and copies a peer. A checkpoint of a failed replica is not installed. If no replica is sound, the index is lost and is rebuilt.

**Test.** `a_replica_that_misses_a_key_for_no_known_reason_copies_a_peer` and `the_checkpoint_of_a_failed_replica_is_not_installed`.

**Cost.** When all replicas fail at one commit, later commits pause for a second or two, until the index has been marked as stale.
