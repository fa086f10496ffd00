# Health is green while a new relay cannot answer searches

Harm: broken promise
State: open

**How it showed.** The relay restarted while a command rewrote `snapdex.indexes`. Searches got 503 until that command ended, and health was green.

**Cause.** A new relay [must read the catalogue](postgres-relay-start-waits.md) before it gives out a snapshot, and it does not report that it is waiting.

**Fix.** None yet. The wait is needed, but health and `snapdex status` should show it.

**Test.** `searches_fail_under_green_health_behind_a_locked_catalogue` in `tests/known-issues`, which is expected to fail.

**Cost.** None.
