# Any role could take the connector's lock

Harm: hang
State: fixed
Found by: an independent tester of the connector (a model)

A role with no rights queued for the advisory lock. After the next reconnection the connector stood by, and no search was answered.

**Cause.** Advisory locks have no privileges, and the connector never asked who held this one.

**Fix.** A connector takes a lock with a random key, and gives way only to another session of its own role that has one. A secret key would not do, since `pg_locks` shows it.

**Test.** `managed::privileges::another_role_cannot_keep_the_connector_out_with_its_locks`.

**Cost.** A connector that stands by reads `pg_locks` five times a second.
