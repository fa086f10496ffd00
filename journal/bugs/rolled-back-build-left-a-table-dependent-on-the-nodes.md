# A rolled-back build left its table's writes dependent on the nodes

Harm: hang
State: fixed

**Found by** an independent tester of everyday use (a model).

**How it showed.** After a rolled-back `create_index`, PostgreSQL restarted with the nodes stopped. Each write to the table waited 15 s, and failed.

**Cause.** A worker commits the triggers, and they asked the relay whether any generation wanted the change.

**Fix.** While no relay serves, a backend reads `snapdex.indexes` itself. If no index reads the table, and nobody has a builder's lock on it, there is nothing to capture.

**Test.** `a_table_whose_build_was_rolled_back_needs_no_nodes`.

**Cost.** The triggers stay until `drop_index`.
