# A promoted standby that cannot reach the map's leader never gets the epoch

Harm: hang
State: open

**How it showed.** Six of 40 runs of `check-promises --patroni --seconds 40` gave up waiting for the successor's first commit: seeds 1200300, 1200307, 1200315 and 1200316 on PostgreSQL 15, and 1200408 and 1200414 on 18.
In each, `PatroniCutOff` had cut the standbys off from the primary and from the node that led the map, while all the nodes still reached each other and the old primary.

The successor refused indexed writes with 57014 for the two minutes that the test waited. The old primary kept the epoch, so it went on taking commits and supplying fresh snapshots.
Those commits would be lost when it is rewound, as they would without Snapdex.

**Cause.** Only the map's leader grants an epoch, and it calls the claimant back first. Nothing moves the leadership, because the leader reaches the other voters and the holder of the epoch.

**Fix.** None yet. Repairing the link or stopping that node should end the wait.

Forwarding the claim would not be enough, because the leader must itself reach the claimant (`MapGroupMember::terms`). The fix to try moves the leadership instead, which leaves the rule of epochs alone:

1. A voter that does not lead, and is asked for terms by an enrolled standby, calls that standby back. If it answers, the voter tells the leader, at most once a second.
2. The leader calls it too. If that fails, the leader adds 2 to its `unreachable_groups` for 10 s, which outweighs missing the old holder.
3. The existing transfer from a leader that is cut off (`leader_transfer.rs`) then moves the map, and that node's shards too.

This has not been run. It would not help a standby that reaches the leader but cannot be called back, since that one asks no other voter.

**Test.** `check-promises --patroni` meets it by chance. It has no script in `tests/known-issues`.
The checker also reports `Fresh`, and sometimes `OneOrder`, because it judges plain `SELECT`s on the successor by the old primary's history until the successor commits. Without the `SELECT`s from after the promotion, none of the six records has a wrong answer.
