# After a restore, every replica of a shard could end with a checkpoint that no log continues

Harm: hang
State: fixed

**How it showed.** In the simulation, the database was restored while the nodes ran on. A shard's replicas found one after another that they had followed another history, and each copied a peer's checkpoint. All ended with the same old one, at entry 34, while their logs began after entry 43 or 50. They asked each other for a later checkpoint for ever, and commits stopped.

**Cause.** A replica that repairs itself takes any sound checkpoint, even one from before its log begins. It then reported itself as sound, so the link waited for it.

**Fix.** A replica whose log begins after its checkpoint reports that only a peer's files can help it. So does one whose log ends before the leader's begins, which the first fix had missed. The seed that showed it takes another course since the change, so only the report is tested. If that is so of all, the index is marked as stale and rebuilt.

**Test.** `a_member_says_when_its_checkpoint_is_from_before_its_log_begins` and `a_member_says_when_its_log_ends_before_the_leaders_begins` check the report. `the_first_seeds_keep_every_promise` met the stall with one seed.

**Cost.** None.
