# A node with a disk from when it was alone stopped a cluster of two for good

Harm: hang
State: fixed

**How it showed.** A cluster had grown from one node to two. The first came back with a folder from when it was alone, and commits failed for good, with every member up.
If it started a few seconds before the other nodes, in a cluster of any size, a healthy index was given up and rebuilt. In a cluster of two, the second node then never came back.

**Cause.** An only voter is a majority by itself, so it elected itself at once and began a second history of the map. The live map had no majority without it, and a peer refused the new one because it had one voter.
The [rule for split maps](maps-of-several-histories-never-agreed.md) applied to neither: one map was confirmed, and the other had a voter that was leading, although in another history.
While the other nodes were down, the database took the new map, and found its index missing.
A shard that had had one voter forked in the same way. Its leader then took commits alone, or [superseded](map-keeps-an-abandoned-membership.md) the live membership and gave way, which left the shard without a leader for good.

**Fix.** An only voter first waits for a confirmed map, or collects the copies of most stores, and so learns that its group has gone on without it. If the two histories exist already, the store's map wins after 15 s: an only voter gives way although it has confirmed its own map,
and any other node gives way whether or not the voters that disagree with it have a leader.

At first it waited even if the stores could reach it, so a cut in the other direction stopped commits that used to go on. It now waits 10 s then.
`a_node_without_the_feed_stops_taking_changes_until_it_has_the_feed_again` showed that.

**Test.** `such_a_disk_costs_no_index_although_no_other_node_is_up`, `an_only_voter_of_another_history_gives_way_to_one_node_and_the_store` and `a_node_gives_way_to_an_only_voter_that_the_store_follows`, in `tests/suite/map_histories.rs`.

**Cost.** A node that is the only voter of some shard opens its replicas only once the map has a leader or most stores are up. A cluster's only node needs those stores, and fetches their copies once a second. If its disk is put back to before the cluster grew, it waits for the later nodes, as any other member would.
A folder from another load of the cluster can still cost an index, if no other voter of the live map is up.
