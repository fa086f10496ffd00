# A database that is 200 ms from the nodes never gets its epoch back after a restart

Harm: hang
State: open
Found by: an independent tester (a model)

**How it showed.** Expected: commits and searches work again within a minute. Got: "the search cluster does not reach this database at 127.0.0.1:9650 ... It may be a copy", for as long as the round trip lasts.

**Cause,** as read from the code or the manual. `testimony_at` gives a new connection, its handshake and the call one second together.

**Test.** [`a_distant_database_never_gets_its_epoch_back_after_a_restart`](../../tests/known-issues/nodes/a_distant_database_never_gets_its_epoch_back_after_a_restart.py) has the steps, and is expected to fail.
