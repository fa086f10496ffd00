# After suspend_index, writers waited for rebuilds that could not succeed

Harm: hang
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** PostgreSQL was cut off from one node, and an index had no replicas. After `suspend_index`, writes stalled for over 5 s four times in 40 s.

**Cause.** The map places shards on the nodes that its leader reaches. Each attempt began to capture changes at once, and failed only when it had blocked a writer.

**Fix.** No build captures a change until the database has reached most nodes of each new shard (`link/reachability.rs`).

**Test.** `relays::no_writer_waits_for_a_build_on_a_node_that_the_database_cannot_reach`.

**Cost.** One round trip for each build. Such an index stays stale until the link is repaired.
