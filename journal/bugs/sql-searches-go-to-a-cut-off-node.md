# Searches in SQL failed while one node was cut off from its peers

Harm: hang
State: fixed
Found by: an independent tester of the core (a model)

**How it showed.** Every third search waited for 10 s and failed, although two nodes answered over HTTP.

**Cause.** The database asked a second node only if the first did not answer a ping.

**Fix.** It now asks a slow coordinator whether it reaches most of the nodes, and if not, asks another as well.

**Test.** `searches_in_sql_succeed_while_a_minority_of_the_nodes_reaches_only_the_database` in `tests/suite/nodes/reachability.rs`.

**Cost.** Such a search takes 150 ms longer for each cut-off node that it meets.
