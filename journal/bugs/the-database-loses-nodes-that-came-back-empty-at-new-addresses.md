# The database lost nodes that came back empty at new addresses

Harm: hang
State: fixed
Found by: an independent tester (a model)

**How it showed.** All the nodes started with empty folders at new addresses, and the index was rebuilt. At its next restart the database dialled only the old addresses, and waited for the epoch for good.

**Cause.** A process prefers an address that it was configured with, which may be a tunnel, unless the map says that the node has moved. A first map said that of no node.

**Fix.** A first map marks each node as moved that a witness's map has elsewhere, or as moved.

**Test.** `a_database_that_restarts_finds_the_nodes_that_came_back_empty_at_new_addresses`.

**Cost.** None.
