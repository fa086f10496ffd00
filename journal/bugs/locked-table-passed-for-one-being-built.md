# A rolled-back build tied its table to the nodes whenever that was locked

Harm: hang
State: fixed
Found by: an independent tester who checked a record of requests against the promises (a model)

**How it showed.** With the nodes down and PostgreSQL restarted, a table whose only build had been rolled back refused `TRUNCATE`, and writes beside `ANALYZE`.

**Cause.** [A fix](rolled-back-build-left-a-table-dependent-on-the-nodes.md) took any strong lock on the table for a builder's.

**Fix.** A builder also takes a lock that nothing else does, and writers look for that.

**Test.** `a_table_whose_build_was_rolled_back_needs_no_nodes`.

**Cost.** A build takes one more lock for its table, or for each table of its view.
