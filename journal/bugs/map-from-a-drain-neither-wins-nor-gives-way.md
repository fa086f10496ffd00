# An abandoned map from the middle of a drain neither wins nor gives way

Harm: hang
State: open
Found by: an independent tester of the fixes to the stores' histories

**How it showed.** After a restore, all five nodes came back with old folders, one of them from the middle of a drain. Every member was up, yet the map had no leader for the remaining 100 s of the run.
Health was red and named no problem. One node logged every 16 s that "the map's voters can elect no leader, so they begin a new log". No answer was wrong.
Three nodes are enough: one with such a folder, one with an empty one, and one that is sound.

**Cause.** Two of the [rules that choose between maps](../../docs/histories.md#which-map-wins) count different voters while a node is leaving the map.

- A node keeps its map against the store's if most of `member_nodes` hold it, and those include the node that is leaving (`stores_rival_of` in `refounding.rs`). Two of three do, so they never give way.
- A node takes another history's map if most of its `map_voters` hold it, and those do not include that node (`consider_offers` in `cached_map.rs`). One of two does, so the sound node never takes it. Nor does it give way, since the store agrees with it.

If the old group elects nobody, the abandoned map is refounded. But a first election needs every voter, and the sound node never joins. The live map is not refounded, since its first voter holds the other.
This was read from the code and from the test below. The first run's logs fit it, but do not show which map its store held.

**Remedy.** Stop the node that logs that message for 30 s, and start it again. The other holders then lack a majority, and take the store's map. In the test, health was green about 20 s after the start, and `snapdex verify` passed.
Emptying the folders of all the nodes at once ends it too, at the price of a rebuild. Restarting them all does not, and neither does emptying only that node's folder.

**A fix that has not been tried.** Count `map_voters` in `stores_rival_of` too. A map that has such a majority then spreads, and one that has none gives way. No fix was attempted, because this changes when a node gives up its map, and needs fault runs of its own.

**Test.** `tests/known-issues/histories/a_map_from_the_middle_of_a_drain_neither_wins_nor_gives_way.py`, which is expected to fail. It fails at `f207b460` too.
