# Two disks from before a move left their shard broken

Harm: hang
State: partly fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two of a shard's three nodes came back with folders from before the third was replaced, and so did the node that had been replaced. The others were paused for 6 s.
The old three formed the shard again, and it took no commit even after the intact replica was back (`backups_from_before_a_move`). No answer was wrong.

**Cause.** Those three cannot tell that the group has moved on. Their leader lacks changes that the database can no longer send.

**Fix.** Such a shard is given up, and its index is [rebuilt with no operator](lost-index-is-never-rebuilt.md). The old three can still form a group, as the [limits](../../crates/cluster/LIMITS.md#availability-and-placement) say.

**Still open.** In the logs of one run, the old three elected a leader while the map had none. The intact replica then resumed, was outvoted as being of another history, and copied one of them. These were considered, and neither has been built:

- *Elect nobody until the map is known to be current.* A shard could then not restart while the map has no leader, and here its commits would wait for the one silent node.
- *Let the log with the map's latest membership outvote a majority.* If the database could resend what the old three lacked, they have taken commits since. Giving way to the one would then cost the rebuild.
  So it would have to depend on which side can attest, which is a new rule of recovery.

**Test.** `a_shard_that_is_formed_again_by_disks_from_before_a_move_is_rebuilt`.
`tests/known-issues/histories/disks_from_before_a_move_cost_a_rebuild.py` shows the needless rebuild, and is expected to fail.

**Cost.** A rebuild, although one replica was intact.
