# A server that `adopt` had replaced acknowledged a commit

Harm: loss
State: fixed
Found by: an independent tester of the known issues (a model)

**How it showed.** The shards had a transaction's changes before its server was cut off and replaced. Its `COMMIT` succeeded ten seconds later.

**Cause.** A server with no standby skipped the confirmation, and the stand-in never made one. Nor did anything check again after the commit record.

**Fix.** Both databases confirm before each indexed commit, and again before they acknowledge it. If the second fails, the client gets 08007. [The design](../one-primary.md) has the options and the costs.

**Test.** `postgres::one_primary::a_server_that_adopt_has_replaced_acknowledges_no_commit` and `a_commit_that_was_in_flight_at_a_failover_is_in_doubt`.
