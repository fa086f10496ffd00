# Stalls that simulations met once each

Harm: hang
State: partly fixed

**How it showed.** In one of 2,000 simulations of the whole cluster, with a bad network, nearly full and slow disks and removals of nodes, the operator dropped the index and never built it again, so searches did not come back. Separately, the consensus test `three_members_survive` was reported not to finish with seed 890, which is beyond the seeds that it normally runs. Neither lost a commit or gave a wrong answer.

**Cause.** Neither has been reproduced as it was reported, but each has a likely cause in its test.

- Once the faults end, the simulated operator made sure of the index only once. A `drop_index` whose client had died, or whose outcome was unknown, may commit after that, as in any database. Nobody then built the index again.
  That this is what happened is not proved: the event log was not kept, and 650 seeds with frequent drops had no such late drop.
- Seed 890 finishes, as do all seeds up to 3,700. But that name also selects `three_members_survive_restores`, which was stuck with seed 1166. After a restore, one member had the new history only in a checkpoint that it had just copied, and its log still ended
  before the fork. The test counted it as being of the new history, and gave a second member an abandoned disk. Two of three were then unproven, so the group [rightly waited](../histories-before-epochs.md#raft-logs).

**Fix.** The simulated operator builds the index again if it goes missing, but at most once for each drop whose outcome it has not heard. The consensus test counts a member as being of the new history only once its log is. The product is unchanged.

A third stall, with seed 1731 of `members_with_a_witness_survive_moves`, was [the product's fault](target-members-outvoted-the-voters.md), and is fixed.

A fourth, with seed 3835 of `three_members_with_a_witness_survive`, was the test's. The leader's checkpoint had been replaced by one from before its log began, and an empty follower needed a later one.
Replicas make a checkpoint every 10 s, but the simulated ones did so only once the group had all its voters back. They now do so while it waits for that too.

A fifth, with seed 911102 of `three_members_survive_moves`, was the test's too. A voter's log began after entry 135, and no member had a checkpoint past 130. The group went on committing.
Without a witness, simulated members made no checkpoint once the faults ended, whereas a store makes one on request. They now do so too, and the seed passes. Regular checkpoints could have hidden other stalls.

**Test.** `SNAPDEX_SEEDS=1166..1167` showed the second, and seeds up to 4,000 now pass. There is none for the first. `simulate --faults drop-index` makes drops frequent.

**Cost.** None.
