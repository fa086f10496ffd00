# The comparison with SQL expected an answer that the connector now refuses

Harm: test fault
State: fixed
Found by: a run of CI

**How it showed.** `random_requests_get_the_answers_of_a_managed_server` got 404, "begin it again", for a partitioned table.

**Cause.** Its reader begins, and then waits while a partition is replaced. The connector [now refuses such a transaction](../../docs/managed.md), since it cannot tell whether that had already locked the table, and so may keep a plan with the former partitions. This reader had not, so for it the refusal is needless.

**Fix.** With the connector, unless the partition was only truncated, the reader tries one search. If that fails, it must be with that refusal, and the reader begins again. The requests and their checks are the same, and nothing has changed for the extension.

**Test.** That one.

**Cost.** None.
