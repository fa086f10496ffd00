# A promoted standby that cannot reach the map's leader never gets the epoch

Harm: hang
State: open

**How it showed.** Six of 40 runs of `check-promises --patroni --seconds 40` gave up waiting for the successor's first commit: seeds 1200300, 1200307, 1200315 and 1200316 on PostgreSQL 15, and 1200408 and 1200414 on 18.
In each, `PatroniCutOff` had cut the standbys off from the primary and from the node that led the map, while all the nodes still reached each other and the old primary.

The successor refused indexed writes with 57014 for the two minutes that the test waited. The old primary kept the epoch, so it went on taking commits and supplying fresh snapshots.
Those commits would be lost when it is rewound, as they would without Snapdex.

**Cause.** Only the map's leader grants an epoch, and it calls the claimant back first. Nothing moves the leadership, because the leader reaches the other voters and the holder of the epoch.

**Fix.** None yet. Repairing the link or stopping that node should end the wait. A voter that is asked for the epoch again and again could ask for the leadership.

**Test.** `check-promises --patroni` meets it by chance. It has no script in `tests/known-issues`.
The checker also reports `Fresh`, and sometimes `OneOrder`, because it judges plain `SELECT`s on the successor by the old primary's history until the successor commits. Without the `SELECT`s from after the promotion, none of the six records has a wrong answer.
