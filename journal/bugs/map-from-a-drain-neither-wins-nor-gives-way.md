# An abandoned map from the middle of a drain neither won nor gave way

Harm: hang
State: fixed
Found by: an independent tester of the fixes to the stores' histories

**How it showed.** After a restore, all five nodes came back with old folders, one of them from the middle of a drain. Every member was up, yet the map had no leader for the remaining 100 s of the run.
Health was red and named no problem. One node logged every 16 s that "the map's voters can elect no leader, so they begin a new log". No answer was wrong.
Three nodes are enough: one with such a folder, one with an empty one, and one that is sound.

**Cause.** Two of the [rules that choose between maps](../histories-before-epochs.md#which-map-wins) counted different voters while a node was leaving the map.

- A node kept its map against the store's if most of `member_nodes` held it, and those include the node that is leaving (`stores_rival_of` in `refounding.rs`). Two of three did, so they never gave way.
- A node takes another history's map if most of its `map_voters` hold it, and those do not include that node (`consider_offers` in `cached_map.rs`). One of two did, so the sound node never took it. Nor did it give way, since the store agreed with it.

If the old group elects nobody, the abandoned map is refounded. But a first election needs every voter, and the sound node never joined. The live map was not refounded, since its first voter held the other.
This was read from the code and from the test below. The first run's logs fit it, but do not show which map its store held, and that run was not repeated.

**Fix.** `stores_rival_of` counts `map_voters` too. A map that has such a majority spreads, and one that has none gives way. Who may vote is unchanged, and the model of refounding already lets a node take any map at any time.

**Test.** `an_abandoned_map_from_the_middle_of_a_drain_gives_way` in `tests/suite/map_histories.rs`.

**Cost.** In the middle of a move, a map that only half of its voters and the moving node hold now gives way to the store's, as it would with those voters and no move. That can be the map that was live before the store was restored.
It must have been unconfirmed for 15 s, the store's map must be of another history and not just earlier, and a voter of either map must hold another history too. This was read from the code, and has no test.
