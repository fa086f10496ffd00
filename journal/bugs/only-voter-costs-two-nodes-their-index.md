# A folder from when a node was alone can cost a cluster of two its index

Harm: broken promise
State: open

**How it showed.** A cluster of one node was restored from a backup, and grown to two. The first node then came back with a folder from before the restore. Commits waited for about 15 s,
and the index was rebuilt, although the second node had all of it. Three nodes keep their index.

**Cause.** The stores' map does not descend from that node's, so the node keeps its own, by which it is the only voter of each shard. It leads them until it takes the stores' map, 15 s later.
The link sends it a batch meanwhile, finds that the shard lacks earlier changes, and gives the index up.

**Fix.** None yet. An only voter could hold its shards back while the stores' map is of another history. It must still start if no other node holds that map, or a restored cluster of one would never serve.

**Test.** `tests/known-issues/histories/only_voter_costs_two_nodes_their_index.py` is expected to fail.

**Cost.** None.
