# A tie between two maps was decided by the nodes' ids

Harm: broken promise
State: fixed

**How it showed.** Both nodes of a cluster restarted, one of them with a folder from before a restore. Half of the time the abandoned map won, and the other node deleted its healthy replicas.

**Cause.** Members whose logs are [tied](tied-histories-stopped-a-group-of-two.md) give way in the order of their ids. Nobody asked the database, which has a copy of the live map.

**Fix.** A voter of the map lets its turn pass while the first store's map agrees with its own, and conflicts with another voter's.

**Test.** `the_store_decides_between_the_maps_of_two_nodes` in `tests/suite/map_histories.rs`.

**Cost.** Such a tie can last 5 s longer for each voter, and is not broken while no store is up. A tie in a shard still goes by the ids.
