# Two disks from before a move left their shard broken

Harm: hang
State: partly fixed
Found by: the independent reviews of `160fd60`

**How it showed.** Two of a shard's three nodes came back with folders from before the third was replaced, and so did the node that had been replaced. The others were paused for 6 s.
The old three formed the shard again, and it took no commit even after the intact replica was back (`backups_from_before_a_move`). No answer was wrong.

**Cause.** Those three cannot tell that the group has moved on. Their leader lacks changes that the database can no longer send.

**Fix.** Such a shard is given up, and its index is [rebuilt with no operator](lost-index-is-never-rebuilt.md). The old three can still form a group, as the [limits](../../crates/cluster/LIMITS.md#availability-and-placement) say.

**Test.** `a_shard_that_is_formed_again_by_disks_from_before_a_move_is_rebuilt`.
`tests/known-issues/histories/disks_from_before_a_move_cost_a_rebuild.py` shows the needless rebuild, and is expected to fail.

**Cost.** A rebuild, although one replica was intact.
