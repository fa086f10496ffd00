# A member that had just restarted reported a perfect disk, so the leader handed over to it

Harm: broken promise
State: fixed
Found by: the independent reviews of `160fd60`

**How it showed.** In `restarted_follower_ends_every_session` every disk was equally slow, and a follower's restart ended every SQL session. It also failed tests by chance on a busy disk.

**Cause.** A disk's latency is zero until four writes have been timed, and that zero was compared with the others.

**Fix.** A disk that has not been measured is not taken to be faster.

**Test.** `fitness::tests::a_disk_that_has_not_been_measured_is_no_reason_to_transfer`.

**Cost.** None.
