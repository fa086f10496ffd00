# The promise checker killed a standby before the connector had recognised it

Harm: test fault
State: fixed
Found by: the full tests, on PostgreSQL 18

**How it showed.** `they_hold_beside_a_connector_through_crashes_and_a_promotion` got no answer over HTTP, before any fault. The kept `snapdex.roster` had one unexplained WAL sender, from before the checker's first restart.

**Cause.** From PostgreSQL 17, the set-up ends with `snapdex.forget_standbys()`, after which the next roll call must explain the present senders again. Those come twice a second, and the checker killed every process within 200 ms.
So a connection had ended that nothing explained, and the connector rightly [refused searches without a token](../connector-roll-call.md#the-cost).

**Fix.** On every version, the set-up waits until the roster explains the standby's sender. No limit, workload or seed has changed.

**Test.** That test.

**Cost.** None.
