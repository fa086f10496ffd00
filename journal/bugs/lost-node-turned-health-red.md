# Losing one node turned health red, and the status advised `vouch`

**How it showed.** After one node of three was killed, health was red for about 2 s. The status advised `snapdex vouch`, which can lose commits.

**Found by** using the console.

**Cause.** The groups that the node had led were electing leaders, and a group without a leader is red. The advice was given for any member that was down while health was red, whatever had made it red.

**Fix.** While a node is silent and each leaderless group has a majority of voting members, the status polls again, for up to 3 s. The advice is given only if most of a leaderless group answers, and they cannot elect.
Calling an election yellow would have been quicker, but a script that waits for yellow would then go on without a leader, and an election that never ends would stay yellow.

**Tests.** `vouching_is_advised_only_while_survivors_wait_for_a_member`, and those in `leaderless_groups.rs`. No cluster test asserts the colour during the election, since a loaded machine may need more than 3 s.

**Cost.** The status, `_cat/indices` and `/metrics/cluster` take up to 3 s longer during such an election.
