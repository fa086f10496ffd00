# A folder from when a node was alone could cost a cluster of two its index

Harm: broken promise
State: fixed
Found by: a test that brought back old folders after a restore

**How it showed.** A cluster of one node was restored from a backup, and grown to two. The first node then came back with a folder from before the restore. Commits waited for about 15 s,
and the index was rebuilt, although the second node had all of it. Three nodes keep their index.

**Cause.** The stores' map does not descend from that node's, so the node kept its own, by which it is the only voter of each shard. It led them until it took the stores' map, 15 s later.
The link sent it a batch meanwhile, found that the shard lacked earlier changes, and gave the index up.

**Fix.** An only voter starts neither the map's group nor its shards while a store has a map of another history in which it is not the only voter. It waits until one of the two has given way, but for only about 30 s.
If the second node stays down, the first still goes on alone and the index is rebuilt. That is intended: the live shards have no majority then, and nothing shows that the second node will return.

**Test.** `an_only_voter_from_before_a_restore_costs_two_nodes_no_index` in `tests/suite/map_histories.rs`.

**Cost.** Such a node starts up to 30 s later if the other voters are down. If they have restarted too, commits wait for about 20 s.
