# The map took a shard's membership from a disk of an abandoned history

Harm: hang
State: fixed

**How it showed.** In one simulation of 900, a shard was moved after a backup, and the cluster was then restored. A node came back with a disk from after that move. At the next power cut the shard elected no leader, and its table's commits stopped for good.

**Cause.** The map's leader recorded the membership with the highest index that any replica reported, and the abandoned one was the highest. A replica that starts takes the map's membership as committed, and votes only for a log that reaches its entry. No log did.

**Fix.** A membership is believed only from a replica that votes or leads. It has then compared its history with its peers'.

**Test.** `the_membership_of_a_replica_that_has_not_recovered_is_not_believed`. The seed takes another course with the fix. Its cause was read from the saved map, which had the abandoned history's four voters.

**Cost.** While no replica of a group votes, the map learns no new membership of it.
