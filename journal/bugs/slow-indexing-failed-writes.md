# A node that was slow to index failed builds and writes

Harm: outage
State: fixed
Found by: a developer, while running `packaging/build-program` on a busy machine (a model)

**How it showed.** An instrumented node indexed nothing for 10 s, and the database gave up, four times in four. The script's workload was then cut from 400,000 rows to 100,000, which only hid it.

**Cause.** A large batch was acknowledged only once it had been indexed, so a slow shard looked like a dead one. Short commits behind that batch failed too.

**Fix.** [An acknowledgement means only that the batch is durable](../replica-debt.md). The script has its 400,000 rows again.

**Test.** `a_node_that_indexes_nothing_for_a_while_fails_no_write` and `…_no_build`, in which no fsync of a segment returns for over 12 s.

**Cost.** A leader decodes each large batch once more.
