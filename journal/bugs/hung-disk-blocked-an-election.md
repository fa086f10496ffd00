# One node whose disk hung kept the other two from electing a leader

Harm: hang
State: fixed
Found by: a developer, who ran `node_budget::lagging` on two busy cores (a model)

**How it showed.** In two runs of five, commits failed for two minutes, until the test gave up. In the one that was watched, two shards had no leader, though two of their three nodes were sound.

**Cause.** A pre-vote is not saved, so the member whose disk hung granted it. The sound member with the shorter log then began a term that it could not win, since that vote never came. The new term reset the timer of the member that could win. Timers are staggered by rank, so the same member came first every time.

**Fix.** A granted pre-vote waits for the member's earlier writes, as a vote does. One whose disk hangs therefore grants one round at most.

**Test.** `a_member_whose_disk_hangs_does_not_keep_the_others_from_electing_a_leader` in `cluster/consensus`. Without the fix it reaches term 19 with no leader.

**Cost.** An election can take one more fsync, if a voter has one under way.
