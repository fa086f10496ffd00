# The map elects no leader after most of its voters have lost their folders

Harm: hang
State: open

**How it showed.** Three of four nodes came back at once with old or empty folders, and the fourth's `map` file had been damaged. All were up, and the map never had a leader again, so a stale index was not rebuilt.
Commits went on, and no answer was wrong. Emptying every node's folder ends it.

**Cause.** Not confirmed. The logs suggest that the one voter with the group's log had no checkpoint to go with it, so it could neither apply that log nor refill the others. A new map is made only if no node has any copy.

**Fix.** None yet. What to try: when every node of the roster answers, and the map has had no leader for a minute, the first node by name makes a map with a new `bootstrap_id` from the copy that the stores hold, with the same roster and placement.
That is a new Raft group, so no old disk votes in it, and voters already leave a group whose bootstrap has been replaced. The rule for which hint replaces which would need a row for it.

**Test.** `the_map_is_not_made_again_without_a_usable_copy` in `tests/known-issues`, which is expected to fail.

**Cost.** None.
