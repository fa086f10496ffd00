# Nodes with maps of several histories never agreed on one

Harm: hang
State: fixed

**How it showed.** Nodes came back with folders from different loads or restores of the cluster, so that no map was held by most of its own voters. Every member was up, yet commits failed with 57014 for good. The first node refounded the map every 15 s, to no effect.

**Cause.** A node took a map of another history only from a leader, from a peer that had it confirmed, or from most of its voters. None of those existed. A refounded map spreads only to the holders of its ancestors.

**Fix.** The database chooses. A node takes the first store's map as a hint if its own is an unconfirmed one of another history, and for 15 s no majority of that map's voters has shown it, while some node has held another history.
At first all its voters had to be up. That left two nodes stuck if one had a folder from an earlier, larger cluster, whose other nodes no longer existed.
The store's map then has a majority, and elects a leader or is refounded. The model of refounding already lets a node take any map at any time.

**Test.** `nodes_with_maps_of_three_histories_take_the_stores` in `tests/suite/lost_maps.rs`, and `a_map_whose_other_voters_no_longer_exist_gives_way` in `tests/suite/map_histories.rs`.

**Cost.** A node whose map is not confirmed fetches the stores' copies once a second.
