# The map is not made again when no voter has a usable copy

Harm: hang
State: open

**How it showed.** Three of four nodes came back at once with old or empty folders, and the fourth's `map` file had been damaged. All were up, and the map never had a leader again, so a stale index was not rebuilt.
Commits went on, and no answer was wrong. Emptying every node's folder ends it.
A node that takes itself for the map's only voter, and has lost its log, exits at every start until its folder is emptied. One simulation of 2,000 met that with three nodes.

**Cause.** The one voter with the group's log has no checkpoint to go with it, so it can neither apply that log nor refill the others. A new map is made only if no node has any copy.

**Fix.** None yet. What to try: when every node of the roster answers, and the map has had no leader for a minute, the first node by name makes a map with a new `bootstrap_id` from the copy that the stores hold, with the same roster and placement.
That is a new Raft group, so no old disk votes in it, and voters already leave a group whose bootstrap has been replaced. The rule for which hint replaces which would need a row for it.

**Test.** `the_map_is_not_made_again_without_a_usable_copy` and `the_only_voter_of_the_map_cannot_start_without_its_log` in `tests/known-issues`, which are expected to fail.

**Cost.** None.
