# Health was green while a new relay could not answer searches

Harm: broken promise
State: fixed

**How it showed.** The relay restarted while a command rewrote `snapdex.indexes`. Searches got 503 until that command ended, and health was green.

**Cause.** A new relay [must read the catalogue](postgres-relay-start-waits.md) before it gives out a snapshot, and it did not report that it was waiting. Nor did a running relay whose indexes had changed.

**Fix.** The wait is needed. The relay's report now has the same flag that holds searches back, and the status turns that into a red problem of the kind `catalogue`, which says where to look.

**Test.** `postgres::health::health_is_red_while_the_relay_cannot_read_the_catalogue`.

**Cost.** A store's report has one more field. Health is also red for a wait that turns out to be short, as it is for an election.
