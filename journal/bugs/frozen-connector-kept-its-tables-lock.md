# A connector that froze in a build kept its table's lock

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model), as a suspicion

**How it showed.** `ALTER TABLE` waited for as long as the connector was frozen, even after another had taken its lock.

**Cause.** A build's session had no timeouts, and nothing ended it.

**Fix.** Whoever takes the connector's lock ends its predecessor's transactions. The server also ends a build's session that has been idle, or has accepted no rows, for two minutes.

**Test.** `managed::restarts::a_successor_ends_the_build_of_a_frozen_connector`.

**Cost.** A build that stalls for two minutes fails, and is tried again.
